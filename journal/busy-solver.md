# A solver that has every core

**The goal** is that a solver with a rank on every core, and its nodes beside it, runs 2% longer for saving in the background. It is missed, and we have only one run.

**The roofline.** A rank saves 4 GB every 300 s, so 2% of its core is 1.5 s for a GB. With a ratio of 1.48, the fast codec takes about 0.5 s. Sending and storing the shards took 1.3 s in [0.6.0](study-data-path.md), and the drain passes the bytes through a node twice more, for over 1 s.
That was about 4% if it spread evenly over the cores. Halving a byte's cost could at best reach the goal, with nothing left for ranks that wait for the one that was interrupted.

`bench/solver_beside.sh` binds 32 ranks of the p4est example to 32 cores, and a node to each four. The drain goes to a directory in memory. To fit a short run, a rank saved 26 MB every 2.2 s.

| One run on an idle machine, three periods each | Periods, s | Longer by | Blocked, s |
|---|---|---|---|
| No checkpoint | 2.25, 2.21, 2.20 | | |
| `commit` | 2.55, 2.55, 2.74 | 15% | 0.16 |
| `commit_async` | 2.70, 2.44, 2.84 | **23%** | 0.15 |

The nodes took 7.7 s of CPU for each GB of the mesh, with their idle time, the example's own arrays and the first touch of the archive's memory. Two more runs met their time limit while the host withheld CPU time.

**That period is too short to judge by.** Compressing 26 MB takes about 15 ms, so most of the 0.15 s blocked does not grow with the bytes. It is probably `begin_next`, whose [dozens of wake-ups](tiny-version.md) each wait for a core that a rank spins on, and the example's own copy of its forest.
In 300 s it would be nothing. But the other 0.2 to 0.35 s come after the call returns, and are about the nodes' CPU time spread over all cores, which is 9%.

Nothing was changed for this. Next is a run with `PERIOD=30` and a profile of the nodes in it. Until then, a spare core on each host is [the known way](spool.md) to 1 to 3%.
