# The recorded check of release 0.6.0

A tester (a model) who wrote none of the fixes recorded what clients sent and got back at 18e06e1, while nodes failed under load. Only Python's queue has changed since.
The checkers are earlier testers', and are not in this repository. All ran on one busy machine with disks in memory, and with new seeds. A power cut is the shutdown of an ext4 file system on a loop device.

**No data was lost, and no answer was wrong.** Three runs had reports, which the tester traced to the checker's rules by reading the records. Those rules were not mended and run again.

"+" counts nodes that were wiped just after another fault.

| Run | Seed | Nodes | Minutes | Faults | Power cuts | Commits | Records | Verdict |
|---|---|---|---|---|---|---|---|---|
| `n64` | 9600 | 64 | 6.3 | 22 (+1) | 0 | 1,822 | 29,592 | 0 violations |
| `power` | 9601 | 5 | 6.1 | 41 | 8 | 2,342 | 20,606 | 0 violations |
| `all` with `exec` | 9602 | 6 | 10.7 | 58 (+7) | 0 | 2,088 | 48,669 | 0 violations; 188 restarts under `exec` |
| `self` | 9604 | 6 | 2.6 | 4 | 0 | 223 | 5,020 | 0 violations; selftest 145 caught, 0 missed, 5 (`exec`) skipped |
| `power-blocks` (object archive, with `exec`) | 9605 | 6 | 6.3 | 57 (+8) | 26 | 2,856 | 45,367 | 0 violations; 192 restarts under `exec` |
| `beyond` | 9608 | 6 | 5.4 | 13 | 0 | 1,297 | 34,487 | **11 reports** (1) |
| `racks` | 9609 | 8 | 6.5 | 47 | 0 | 1,811 | 38,646 | 0 violations |
| `keys` | 9610 | 7 | 5.3 | 34 (+11) | 0 | 376 | 18,388 | 0 violations |
| `deadline` | 9611 | 5 | 5.0 | 37 | 2 | 3,244 | 57,476 | 0 violations |
| `ranks` | 9612 | 6 | 5.0 | 41 (+16) | 0 | 385 | 196,139 | 0 violations |
| `self` with `exec` | 9613 | 6 | 3.2 | 8 | 0 | 956 | 13,489 | **1 report** (3); selftest 149 caught, the 5 of `exec` among them, **1 missed** (4) |
| `clocks` | 9614 | 5 | 4.7 | 33 | 0 | 2,469 | 46,396 | **2 reports** (2) |
| These 12 | | | | 395 (+43) | 36 | 19,869 | 554,275 | |

These compare commands with an exact model:

| Run (no power cuts) | Seed | Nodes | Minutes | Faults of nodes, archive, packs | Puts that exited 0 | Records | Verdict |
|---|---|---|---|---|---|---|---|
| `walk-wipes` | 9603 | 5 | 6.3 | 35, 22, 76 | 400 | 3,912 | 0 violations |
| `walk-quota` | 9606 | 5 | 5.4 | 50, 22, 63 | 397 | 4,338 | 0 violations |
| `walk` | 9607 | 6 | 7.5 | 60, 32, 111 | 788 | 8,077 | 0 violations |

`make demo` passed, with no wrong byte in the main job's 1.1 GiB.

## The reports

1. Lost IDs that had never been persisted were written again during a third recovery, which the promises allow.
2. Two saves passed an archive quota by 66 and 34 kB, while an abandoned version was among a rule's last three. The manual now excuses those, so that going back cannot lock a run out. **That is looser than 0.5.0's promise.**
3. A rule kept a rewind's copy and its original as one version, as the manual says.
4. The planted fault that was missed flips a mark where either value is allowed.

## Not covered

- Seven faults did not prove that they had reached their state, so no gap in the log was staged under the main load.
- Power cuts or `exec` on 64 nodes; over 330 ranks; large data; real hosts, disks or S3.
- `exec` beyond one solver with barriers. Launchers, batch jobs, C, Fortran, devices, export, backup, upgrade and expiry.
- The README's known issues. These loads mostly avoid them, and a clean run says nothing about them.
