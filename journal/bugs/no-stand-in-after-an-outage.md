# No stand-in after an earlier outage

- **Found by** a tester (a model): S16, `no-stand-in-after-an-outage`.
- **How it showed.** With 17 nodes, a dead node's shards were never rebuilt if another node had been away before.
- **Cause.** A group's only spare node was remembered as a past holder of another slot, which barred it for good.
- **Fix.** For a long-dead node's slot, a past holder of another slot is the last resort. Only present holders count towards a version's margin, so that overstates nothing.
- **Test.** `StandIns.TheOnlySpareServesForASecondNode`.
- **Cost.** None.
