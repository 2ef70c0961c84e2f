# `restore` misjudged which names the version lacks

- **Found by** a tester (a model): F14, F15; `folder-where-version-has-link`, `other-ranks-excludes-are-moved`.
- **Showed** as exit 2 and an untouched DIR marked incomplete, and as a rank's excluded results moved aside.
- **Causes:** `find_extras` did not look into a folder where the version has a file or link. Only rank 0's patterns were stored.
- **Fix:** it looks into every folder, before anything is fetched. Each rank with its own folder stores its patterns. A link that cannot be made is also named as one (`restore-where-links-fail`).
- **Tests:** `test_restore.py::test_a_folder_with_files_is_never_replaced`, `test_restore_rights.py::test_what_each_rank_excluded_stays`,
  `test_failing_links.py::test_a_restore_names_the_link_that_it_cannot_make`, in which links fail for lack of inodes.
- **Cost:** DIR's folders are listed more often. A field that only rank 0 filled is filled by others too.
