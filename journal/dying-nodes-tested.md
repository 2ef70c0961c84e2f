# Three parity shards and dying nodes, tested

A tester (a model) tried [that change](dying-nodes.md) on local clusters, with new seeds. Five ranks wrote 1 byte to 70 MB each, so segments of every size were mixed, and the archive was too slow to hold any of them. Every version was read back and compared. No byte was lost or wrong.

| Scene | Runs | Result |
|---|---|---|
| `parity = 3` on 7 to 10 nodes. One is paused through the write, and two are wiped at the acknowledgement | 7 | All read back |
| `parity = 3` on 12. The coordinator and two others are wiped 0.05 to 0.5 s into the write, and two more right after the commit | 5 | All committed within 2.0 s, and read back |
| The same three deaths with `parity = 2` | 3 | Aborted after 10.7 to 10.9 s, naming the nodes. The next try committed within 0.6 s |
| An unpersisted version from before the setting existed, an heir with `parity = 3`, and two nodes killed. Then back to 2, a further version, and two killed again | 3 | All read back |

Five runs of the first scene and two of the last were made before repair used spare slots and shards grew. On that build, the second scene ended in an abort after 72 s for two of three seeds, and so did both runs of the third. So the scenes do tell the change from its absence.

Not tried: racks, a change of the setting by restarts in turn, more than 12 nodes, and the figures of speed.
