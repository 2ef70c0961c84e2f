# A job whose credential had ended kept its run

- **Found by** a tester (a model): `revoked-job-keeps-its-run`.
- **How it showed.** As long as the job went on trying its checkpoints, others were refused for its "live writer". After an expiry its open version also kept its room.
- **Cause.** The home refused every report, also those that said "gone", while any byte from that process renewed its leases.
- **Fix.** At each tick, a home treats the connections of an ended credential as closed. Only the home knows of expiry, so this one place serves both cases, and the coordinator needs no new rule.
- **Test.** `test_a_revoked_job_that_keeps_trying_loses_its_run`. The script also covers expiry.
- **Cost.** One look at the cache for each credential in use, 40 times a second.
