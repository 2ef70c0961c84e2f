# Ranks that stalled in `restore --archive` undid a later restore

- **Found by:** a tester (a model), by reading.
- **How it showed:** Two ranks were stopped just after their meeting, and another restore filled the folder. They woke, put their version over it, and exited 0.
- **Cause:** A later restore ends an earlier one through its staging folder. These ranks had met in theirs, but made it anew if it had gone.
- **Fix:** Ranks that have met in a folder never make it again. They exit 7.
- **Test:** `test_ranks_that_wake_after_they_met_in_the_folder_leave_a_later_restore`.
