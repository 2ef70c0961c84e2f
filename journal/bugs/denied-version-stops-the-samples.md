# One denied version stopped the others' samples

- **Found by** a tester (a model): EV5, EV9, MO1, `denied-version-stops-the-samples`.
- **How it showed.** While the archive denied one version, purges of other runs' restart points went unnoticed, and status listed nothing.
- **Cause.** Any failed sample ended the round, to spare an archive that is down. Each round has the same order.
- **Fix.** The round goes on. Up to eight versions whose samples fail are tried at the end of each round, and named in status unless the archive is just silent.
- **Test.** `LostPacks.AVersionThatIsDeniedIsNamedAndStopsNoOthersSample`.
