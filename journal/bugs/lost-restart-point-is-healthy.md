# Status was healthy while the restart point could not be read

- **Found by** a tester (a model): P11; `newest-unreadable-but-healthy`, `healthy-after-purge-of-pruned-base`, `emptied-pack-looks-whole`.
- **Showed** after a purge took packs that the newest version borrowed, or its packs were cut to no bytes.
- **Cause:** the audit looked only for the pack with a version's root, ignored its size, and fed only a message.
- **Fix:** samples cover borrowed packs and compare sizes. A loss goes into the record, and status is not healthy while a restart point has one.
- **Test:** `test_draining_again.py` and `test_lost_packs.py`: `test_a_lost_restart_point_shows_until_a_save_and_a_prune_end_it`, `test_persist_drains_again_what_nobody_has_missed`.
- **Cost:** a field in the record, and on average up to 100 requests a second to the archive.
- **Design, and what was rejected:** [lost-packs.md](../lost-packs.md).
