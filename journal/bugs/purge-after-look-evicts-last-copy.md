# A version was evicted seconds after its packs had been purged

- **Found by** a tester (a model): B3, B6, EV1, `purge-after-look-evicts-last-copy`.
- **How it showed.** With an archive that took 2 s to answer, a purge during a long checkpoint left versions in neither tier.
- **Cause.** A look counted for ten times its length, up to 30 s, and nodes ask ahead for all that they may evict.
- **Fix.** A clearance ends a second after the archive's last answer. A glance at up to 48 packs renews it. See `../last-good-copy.md`.
- **Test.** `Clearances.ASlowLookClearsNothingOnceAGlanceIsSilentOrMissesAPack`.
- **Left.** A purge within that second, or while the answer is on its way, cannot be seen.
