# Ranks in a pool of workers got different versions, one of them unfit

- **Found by:** a tester (a model): `pool-splits-a-restart`.
- **How it showed:** Each rank's task went to any worker. The job went back twice, and its newest version was marked unfit. At the next `restart`, one rank got that version and another the one before.
- **Cause:** A worker named an old [pick](../restart-rule.md) for a rank that another worker had restarted since. It was given the present pick, and the next rank then made a new one, whose round lacked the first rank.
  In the following round that rank counted as late, and a late rank gets the pick even if it is unfit.
- **Fix:** The catalog knows each rank's last process and pick. A caller that matches neither names nothing, so it counts as a new process. Ranks that keep their processes never meet this rule.
- **Test:** `Restarts.OfRanksThatMoveBetweenWorkers*` in tests/unit/commit/picks_test.cpp.
- **Cost:** After a mark, a rank that has moved may be refused until the attempt is raised, as a new process is.
- **Rejected:** Refusing every late rank an unfit version. That would also refuse a plain launch in which the mark falls between two ranks' calls.
