# Enough failing mends or drains stopped all others

- **Found by** a tester (a model).
- **How it showed.** With a node down, 32 purged versions kept a restart point from being drained again (`old-losses-block-a-mend`) and the buffer full (`purge-and-dead-node-fill-the-buffer`). Ninety unreadable versions stopped every run's drain (`many-unreadable-versions-stop-the-drain`).
- **Cause.** Each set let failing work give way, but only up to a second bound, of 32 or 64. The buffer also kept all of a run from its first loss to its last.
- **Fix.** See `../failing-work.md`. Only the versions within some loss are kept. The places in an entry are bounded by their bytes, which allows about 2,000.
- **Tests.** `LostPacks.MendsThatKeepFailingTakeTurnsAndHoldUpNoOther`, `DrainLanes.AHundredUnreadableVersionsArePassed` and `RunsThatKeepFailingHoldUpNoOther`.
