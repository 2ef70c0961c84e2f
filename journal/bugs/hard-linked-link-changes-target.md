# A second name of a link led to another file

- **Found by:** a tester (a model), as `hard-linked-link-changes-target`.
- **How it showed:** After `cp -al step1 step2`, the restored `step2/initial` led to the field of step 2, not of step 1.
- **Cause:** The text was made relative to the first name's folder, and the second name shared it.
- **Fix:** The names of a link whose text is absolute or has `..` are saved as separate links, and each is surveyed.
- **Test:** `test_exact_input.py::test_every_link_leads_to_the_restored_copy_of_its_file`.
- **Cost:** Such names come back as separate inodes.
