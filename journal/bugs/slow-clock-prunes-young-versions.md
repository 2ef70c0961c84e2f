# A slow clock had young versions pruned, and a pause had old ones kept

- **Found by** a tester (a model): MA18, `slow-clock-prunes-young-versions`. The pause was the known bug `pause-delays-prunes-by-age`.
- **How it showed.** The coordinator's clock was 55 s slow for a while. `prune --keep-within 50s` then deleted versions of 3 s.
- **Cause.** The nodes' median replaced the coordinator's clock only if they were over a minute apart, so commits were dated early. Ages were taken on the state machine's clock, which leaves out pauses.
- **Fix.** Records are dated by the later of the two clocks. Ages are taken at the earlier of the median and a date that runs with the monotonic clock, pauses included, and follows every step back but none forward.
  So within a term no age is too high, even if all clocks were slow together, which dating by the median alone would have missed.
- **Rejected.** Dating commits by the steady date as well: after clocks that were fast had been corrected, a whole term's versions would be shown in the future.
- **Test.** `Site.ClocksThatAreSlowForAWhileMakeNoVersionOld` and `Site.VersionsGrowOldWhileTheCoordinatorIsPaused`.
- **Left.** If most clocks were slow at a commit, and the coordinator has changed since their correction, nothing shows it. Until that change, such a fault delays deletions by its size.
