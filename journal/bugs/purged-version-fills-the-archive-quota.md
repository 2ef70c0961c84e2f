# A lost version among a rule's last stopped the run at its quota

- **Found by** a tester (a model).
- **How it showed.** With `--keep-last 3` and room for 4.5 versions, each save after the next exited 5.
- **Cause.** The rule keeps a lost or unfit version without counting it, until later saves push it out. The quota counted it, and refused those saves.
- **Fix.** What a rule keeps beyond its number counts against no quota, up to the size of the quota (`bytes_beyond_rule`).
- **Test.** `KeepEvery.NorDoesAnUnfitVersionAmongTheLast`.
