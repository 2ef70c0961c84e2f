# A jump of the clock made the store forget a job's tries

- **Found by:** reading the code.
- **How it showed:** With the coordinator's clock set a week ahead, another job's restore dropped a live job's pick and counts, so two tries could mix.
- **Cause:** They expired by the wall clock.
- **Fix:** They are dated by the clock at the start of the term, plus the time in office. Nothing expires in a term's first day, as the last coordinator's clock may have differed.
- **Test:** `Restores.StayCountedWhenTheClockJumps` in tests/unit/commit/picks_test.cpp.
- **Cost:** Where the coordinator changes daily, those of jobs that never commit stay until their limit of 65,536 is reached.
