# A version that was saved on a base borrowed packs that a purge had taken

- **Found by** a tester (a model): `base-on-purged-pack`, `purged-pack-of-pruned-base`, `base-wholly-purged`.
- **Showed** as exit 0 from `save` and `persist`, and exit 1 from a restore of that and each later version.
- **Cause:** `save` compared only digests.
- **Fix:** `save --base` sends everything if the archive has lost data of the base, and an heir's drain looks for each pack that it borrows.
- **Test:** `test_draining_again.py` and `test_lost_packs.py`: `test_a_save_builds_on_nothing_that_is_lost`, `test_an_heir_is_persisted_with_what_it_borrows`, `test_a_pruned_bases_pack_is_drained_again`.
- **Cost:** a request for each borrowed pack. The last of 200 quick, tiny heirs was persisted after about 4.3 s, against 1.8, on a loaded machine.
- **Design, and what was rejected:** [lost-packs.md](../lost-packs.md).
