# A save on a base hid its own links from every version on it

- **Found by** a tester (a model): `save-hides-a-link-from-its-heirs`.
- **Showed** as links that a save had, and that a `put` on it lacked. Also, a private folder came back with the default mode once a block over it was erased.
- **Cause:** erasing a block that had replaced a link put the mark that hides the link, also in a save, whose heirs applied it to the new lists. The mark also hid a folder whose files stayed.
- **Fix:** each rank of a save first erases the base's list, after which no erasure puts a mark. A folder with entries is not hidden.
- **Tests:** `test_exact_input.py`: `test_heirs_keep_the_links_of_a_save`, `test_a_folder_whose_files_stay_keeps_its_mode`.
- **Cost:** one lookup in the base's index for each rank of a save.
