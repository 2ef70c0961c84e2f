# Three answers that left something out

A tester (a model) found these.

## `advise` promised no wait before a read-back

A restart point is read back from the archive before it is evicted, and the advice counted its room as free. The save was refused after 10 s.

The coordinator does not know what nodes hold. Counting every run's restart point would make old, evicted runs hold up all advice. A list from each node would add
some 200 bytes to every heartbeat. But nodes evict in the order of commits, so one number is enough: the oldest that each may evict. From that the coordinator rebuilds the line.
All from the first restart point on counts as a wait, at the drain's rate. In the tester's case it now forecasts 18.1 s for 36 MB at 2 MB/s.
A version that `evict` has taken out of the middle of the line still counts, so the error is towards waiting.

## A copy from the mount lacked the arrays

| Option | Why not |
|---|---|
| Refuse such versions, as `restore` does | Their files could no longer be read there |
| A file for each box | Loses nothing, but a listing of boxes has no pages, and no tool wants millions of files |
| One file, with NaN or zeros in gaps | A zero is a wrong answer, and sparse levels would copy terabytes |
| **One NumPy file for each array, in which a gap is an error** | Chosen. Its name has the first cell's coordinates |

## `down` on another host stranded the nodes

It saw no process, deleted the `.pid` files and exited 0. A host's name in the folder cannot tell a running cluster from one whose host has died, which must start elsewhere.
So each process holds a lock on its log, which every host sees and which ends with it. `up` and `down` are refused while one is held by a process that they cannot see.
`down` also finds nodes by their folders, so a lost `.pid` file strands nothing.
