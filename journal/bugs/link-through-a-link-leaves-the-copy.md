# A link through another link led to the original folder

- **Found by:** a tester (a model), as `link-through-a-link-leaves-the-copy`.
- **How it showed:** With `top -> ..`, a restored `top/../state/field` gave the later bytes of the saved folder.
- **Cause:** Whether a text leaves the folder was judged by its words, in which `top/..` cancels out.
- **Fix:** The path is resolved at each `..`.
- **Test:** `test_exact_input.py::test_every_link_leads_to_the_restored_copy_of_its_file`.
- **Cost:** None.
