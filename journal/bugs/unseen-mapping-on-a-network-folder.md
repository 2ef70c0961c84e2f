# A hidden mapping was saved in two states, and a closed file aborted a save

- **Found by:** reading the code, and a tester (a model): `unseen-mapping-on-a-network-folder`, `close-aborts-a-save-in-a-container`.
- **How it showed:** On a network file system, two ranks that read at different times committed two steps of a file that a hidden process had mapped. In containers, a file that was only closed between two ranks' scans aborted the save.
- **Cause:** Each rank guessed which files were mapped, and the ranks compared digests of those. The guess erred both ways.
- **Fix:** The guessing is gone. A rank that must read anything twice first waits until every rank has read its share once or has finished, and then also checks the whole tree's stamps.
  So all bytes were there at one moment. It asks the coordinator, whose count is soft: a new one hears the question again. A lease vouches only on a local disk, since on Lustre it says nothing of other hosts.
- **Tests:** `test_exact_input.py`: `test_ranks_in_containers_agree_on_a_mapped_file`, `test_a_file_is_closed_between_two_ranks`. `test_changing_files.py`: `test_a_file_changes_after_its_reading_and_before_a_mapped_one`, which also failed with one rank.
- **Cost:** `save` and `put` read every file twice on any network or FUSE file system. The second reading starts only after the slowest rank's first, and the version's `last_rank` is then the last to end its second.
  Such a rank lists all folders again, and on a local disk examines all files again. One new query.
- **Rejected:** Reading once before the begin, where a slow rank shows no progress. Digesting every file in every rank, which multiplies the reading by the ranks.
