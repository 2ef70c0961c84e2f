# Testing the sparse start, the shared threads and a job on every host

A tester (a model) who had not written them ran twelve new cases once each, on one machine under a load of about 200.

| Case | Outcome |
|---|---|
| 34 nodes, of which one, all its neighbours and the first five come back blank | All twelve wait, and serve once their folders are back |
| One new disk there, beside a node that is down | It serves after 0.4 s |
| A restart of all 34 with the archive away | A coordinator after 4.9 s, and the right bytes once it is back |
| The archive's mount and one node's disk hang for 30 s, under 28 saves and 12 readers of an evicted version | No save takes over 1.2 s, and a node stops in 0.1 s. The readers all end right. Threads peak at 69, and go back to 31 |
| `--leader`: SIGTERM to all or to one; the leader or another host paused; one command fails; a bad archive; too many hosts; three jobs in a row | As documented |
| A host that dies and is started again while the job gathers | **It counted twice.** The job began on four of five hosts, and turned the fifth away |
| A host with another `--archive` | **It joined without a word,** and its data went to the leader's |

A host that was turned away also reported, at its timeout, that the leader did not answer. All three have since been fixed.

The changed tests of host limits are as strict as before: their counts follow the lower number of threads.

Not tried: real late mounts among more than 32 nodes, hung disks on a host that has no threads left, a leader's host that falls silent for ten minutes, and more than 34 nodes.
