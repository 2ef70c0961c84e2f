# Where the time goes

**The questions, written before the runs.** The new target is a node on each of the job's hosts. Nobody has run that on separate machines, and one machine has process IDs for a tenth of its ranks.

1. With 32,000 ranks on 250 hosts that each have a node, how far is the stall from what those machines need with no store?
2. Is the difference work, a tail, or waiting? Which hosts are last, and why?
3. What do this round's changes do to each of those?

Sixteen machines rehearse the scripts, and give the yardstick for one host.
