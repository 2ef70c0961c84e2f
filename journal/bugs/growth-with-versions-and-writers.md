# Two costs that grow until they fail (open)

- **Found by:** a reading of the project's own record, as K46 and K47.
- **Fix:** One for the first [was tried and taken back](../commit-steps.md#what-a-tester-found). Each has a script in tests/known_bugs that shows the growth at a small scale.

| Script | What it showed | Cause | What it leaves out |
|---|---|---|---|
| `coordinator-is-busy-too-long` | A failover takes 0.19 s of CPU with 25,000 writers | One thread takes in every writer's report | What follows once homes send their writers elsewhere |
| `upgrade-holds-all-records` | A node took 221 MiB to convert 97 MiB | `read_etcd_data` holds etcd's log and all keys at once | The decoded records, and the comparison of members that differ |
