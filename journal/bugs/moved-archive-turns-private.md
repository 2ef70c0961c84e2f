# A shared archive that was moved made its new files private

- **Found by** a tester (a model), once, with no script.
- **How it showed.** After the manual's move, the group's readers got exit 7 for new versions.
- **Cause.** New files take the mode of `.Uploads`, which the manual's copy leaves out.
- **Fix.** The steps of a move copy that folder's mode. No code changed. Only the `rsync` command was tried, by hand.
