# Bugs of repair and pruning that stay open

**Found by** testers and developers (models). None loses an acknowledged version by itself. Each has its script in tests/known_bugs. The ways below were weighed by reading, and not built.

| Script | Cause | What a fix needs |
|---|---|---|
| `open-version-is-not-repaired` | Repair goes by the segment table, which exists only once all ranks have finished | A table from the homes and the writers while the version is open, and receipts that a repair can amend |
| `packs-of-a-lost-drain-stay` | No record names the packs, so nothing shows their run, or that no lost entry had them | A note in the archive before a version's first pack. To delete without it could take a version whose entries are yet to be put back. A log with no gap proves nothing, since a backup that is half put back has one too |
