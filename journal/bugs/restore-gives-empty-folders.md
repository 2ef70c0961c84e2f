# Ranks were given empty folders in silence

- **Found by** testers (models): F23; `per-host-restore-on-more-hosts`, `per-rank-restore-on-more-ranks`.
- **Showed** as exit 0 with nothing restored, when there were more hosts or ranks than had saved.
- **Cause:** `select` refused only an idle rank that had a saved folder.
- **Fix:** it also refuses a working rank that has none, and with `--per rank` all ranks.
- **Test:** `test_restore_meeting.py::test_no_rank_is_given_an_empty_folder`. The first script now stops on its own message, which lists a folder that a refused rank never makes.
- **Cost:** such a launch exits 2.
