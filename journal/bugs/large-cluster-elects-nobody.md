# With a large cluster's timers, three candidates split the vote for ever

- **Found by** a tester (a model): in the simulator, [with the longer silences forced on](../many-nodes.md#longer-silences).
- **How it showed.** 5 of 300 seeds of the catalog elected nobody within 30 s of a coordinator's death. We had guessed that the simulator's limits were to blame, and that was wrong.
- **Cause.** Candidates that split the promises rest for a random part of a second. But each has then heard a rival, and waits out the vacancy, which had grown to 2 s. So all stood again in step.
- **Fix.** The rest begins as much later as the vacancy has grown, and is scaled like it. The first half alone still failed 3 of 1,500 seeds.
- **Test.** `sim_catalog_slow` and `sim_slow` run both simulators with `--slow`, which gives them the timers of 256 nodes.
- **The other simulator.** 17 of 300 seeds said "the buffer does not fill". In the one traced, each filling job waited 4 s for the last one's claim, as it should, and 60 s did not hold enough jobs. That limit now grows with the timers, and all 300 pass.
