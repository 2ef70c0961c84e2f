# A restart of thousands of ranks

On 64 real nodes, 8,000 ranks restarted 64 GB of mesh in 25 s, where the floor takes 6.5 (many-ranks.md).

## The questions, written before the runs

That run's counters, read again, refute its guess. Of the 93 GB that nodes sent, only 57 reached the readers' hosts. The other 36 went from node to node, within five seconds.
One machine, with 256 ranks and 16 nodes on eight cores, shows none of this: it asks for each byte once. So 16 nodes and 31 hosts of 2 cores, with 2,000 ranks, are to answer:

1. What do nodes send each other in a restart: trials of links, the drain or repair?
2. How long are the meeting, the lookups and the reads, and how much is read twice?
3. Where does a cell read wait during a checkpoint: in the network, a node's threads or its disk?

A second run of that size is to answer what one machine cannot, since a packet costs little there:

4. What do a host's proxy, the race and the express threads each gain?
5. Does a window of 128 MB lengthen the stall or a cell read, beside one of 4 or 12?

A third, on 32 nodes and 62 hosts, the least at which a rank's segments lie in different groups:

6. Does the gain hold there, with trials on again?
7. Can a window that heeds most of its round trips, and not only the quickest, shorten a cell read at no cost in stall?

That run showed that a waiting drain widens the window. A fourth, on 16 nodes:

8. What does the fix of that gain a cell read, and does a stricter window then gain more?
