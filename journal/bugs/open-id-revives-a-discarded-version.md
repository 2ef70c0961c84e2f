# An open attempt at the same ID let `recover` bring back a discarded version

- **Found by** a tester (a model): `open-id-revives-a-discarded-version`.
- **How it showed.** After going back, the job was writing the next ID again when the catalog was lost. `recover --yes` on the first archive made the discarded version the restart point.
- **Cause.** [The check](recover-revives-a-discarded-archive.md) passed any ID that the old catalog knew. A recovery drops open and aborted attempts, and ranks lost ones last.
- **Fix.** The old catalog must have that very attempt, or a readable or pruned one at its ID from no earlier incarnation.
- **Test.** `test_a_lost_catalog_is_rebuilt_only_on_its_own_history`, with an open ID, in `test_discarded_versions.py`.
- **Cost.** None.
