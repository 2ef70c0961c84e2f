# A mapped file was saved in two states

- **Found by** testers (models): F20, P25; `mapped-write-into-a-hole`, `mapped-in-another-container`.
- **Showed** as a version with a later store and without an earlier one.
- **Causes:** the second reading left out holes. Ranks in containers could not see who had a file mapped.
- **Fix:** what was a hole must still read as zeros. In a container, a file on a local file system counts as mapped if the kernel refuses a lease because it is open for writing.
- **Tests:** `test_exact_input.py`: `test_a_hole_filled_through_a_mapping`, `test_ranks_in_containers_agree_on_a_mapped_file`.
- **Cost:** see [the later fix](unseen-mapping-on-a-network-folder.md), which has replaced the rule for containers.
