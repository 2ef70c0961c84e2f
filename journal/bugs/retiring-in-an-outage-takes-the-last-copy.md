# Retirements in an outage took the last good copy of a restart point

- **Found by** a tester (a model), as a gap in [the fix for new disks](new-disks-in-an-outage-take-the-last-copy.md).
- **How it showed.** In an outage, dead nodes were retired in turn, and `wait` exited 0 after each. The third took the last good copy of a restart point whose pack had a wrong bit. With a sound pack, it was unreadable until the archive returned.
- **Cause.** The task that rebuilds a restart point's shards passes over the slot of a retired node, which has no heir. So it found nothing to do, and its success was taken to mean that every segment had a spare.
- **Fix.** That task fails unless each segment that it took in has a spare at its end. So `wait` waits until the archive has given the version back.
- **Cost.** In that state `wait` lasts as long as the outage, even if an earlier coordinator had read the version back, and the version is surveyed every 2 s. That can hold up a restart in turn that changes the coordinator. `replace` avoids it.
- **Test.** `test_in_an_outage_wait_allows_no_stop_that_retired_nodes_have_made_unsafe`.
