# A clean Debian root

## The problem

Every build and test had run as root, on machines that already had compilers and tools. The README promises that
`make demo` and `make test` work on Debian 12, and nothing showed that `scripts/packages.txt` was complete.

## The trial

Two roots came from `debootstrap --variant=minbase`, entered with their own mount and process namespaces. The first had
`git`, `make` and an ordinary user with `sudo`, who ran the demo, the tests and the manual's snippets from a fresh clone. The
second had only `make`, and checked the shorter package list by building the packages and installing the `.deb`. The C++, C,
Fortran and Python snippets were cut out of the pages as they stood and wrapped in whole programs.

| Found | Cause | Fix |
|---|---|---|
| No `make` target got past CMake | gfortran looks for `ld.lld`, which `lld-19` does not put on the path. Our machines had lld 14 too | The preset names lld's folder |
| `make deb` failed | `dpkg-buildpackage` demands the package `build-essential`, not just its parts | It is in the list |
| The test of partitions failed | `nft` is in `/usr/sbin`, which only root has on the path | Its full path |
| The checker reported three lost versions | The retention rule pruned them after the final read, so no call in the history said "pruned" | The load ends the rule before that read. The checker is unchanged |
| The AMReX test said `ok` with no AMReX | A skip exited 0 | It is reported as skipped |
| Three benchmarks did not start as the manual spelled them | They were not executable | They are |
| The library was still `libcairn.so.0.1` | Nobody raised the number when structs grew, so an old program would have loaded it | The release is 0.2.0 |

All the snippets ran, where we had expected most of the trouble. A cluster written by 0.1.0, with a persisted and an
unpersisted version, was also stopped and started under 0.2.0; the changelog's upgrade steps come from that.

## Ports

At 828629e two system tests could not start their clusters: another user's tests on the same machine had taken their ports.
`cairn up` keeps one cursor of ports for each user, so two users' could meet between the probe and the listening.

| Against that race | Verdict |
|---|---|
| One cursor for all users | A file that everyone may write, and whose lock anyone may keep |
| Start again on other ports | The other nodes may have founded a catalog in the archive by then, which only `recover` undoes |
| **Keep each probe bound until `up` exits** | Chosen. It binds without `SO_REUSEADDR` and sets it afterwards, so other probes fail and our servers do not |

A server that is given one of those ports by number can still take it, as can another user's stopped cluster that starts just then.

## The runs before the release

Each but the fourth had a new root and a fresh clone, and ran `make demo` and `make test` on a shared 32-core machine, with `JOBS=12` (the last with 16). The
demo passed each time. The roots had no MinIO or AMReX, so those tests were skipped.

| Commit | `make test` | Cause |
|---|---|---|
| fbed9e3 | 93 of 94 unit suites and cases. `PowerCut` found a damaged shard | The fake disk |
| 56fa8cb | All of those, and 371 of 372 system tests. A version that fitted was refused as "buffer full" | Late reports |
| a6b459b | The same counts. The fault harness saw an abort with no cause | Disks lost in turn |
| fba3bda, pulled into the third root | 93 of 94: `OldDisk.AStaleHalfOfFourWaitsAndThenFindsTheWrite` waited in vain. The system tests, run apart, passed all 373 | A seat that changed |
| c4cb519 | **Passed**: 94 of 94, 375 system tests and 14 of the installation. One more system test needs root and was skipped | |

So `make test` has passed whole in a clean root once, on the only try at c4cb519. With their downloads, the demo took 99 s and the tests 7 minutes.

**The fake disk** zeroed the pages of a failed sync at the next sync, even if they had been written again, as in a recycled file.
Seed 58 showed it in 2 of over 1,400 tries, and seed 1019 in five of five. It now keeps a page that is written again. A store that is
changed to repeat a failed sync still fails the test.

**Late reports.** Nodes report their use every 100 ms, each at its own moment, and every node counts as being as full as the fullest. A version of
32 MiB takes less than that, so one fresh report beside five old ones held back 40 MiB. A version that asked not to wait now gets a second
if only unevenness holds it back. Of pairs of versions written into a buffer for two, 3 of 122 were refused before, and none of 308 after; two of those waited.

**Disks lost in turn.** Two versions stayed open for 12 s, one waiting for room and the other behind it, while three nodes lost their disks.
The cluster was called healthy before each loss, though it repairs no version until that is next to commit, and an unfinished one has no index to repair by.
Both were aborted, and nothing acknowledged was lost. A test sets the scene, and the message no longer asks for `cairn recover`.
Since 9e6ba0d, `healthy` and `cairn wait` wait for an open version that has lost shards, and since e9d0ee3 a new coordinator inherits the reports
that show such a loss ([the design](membership.md#an-open-version-and-lost-disks)). Disks that are lost without that wait still abort the version.

**A seat that changed.** The test copies node 1's disk, restarts all four, and later puts the copy back. At that restart the leader removed node 1's
member just as it caught up, and seated a new one. The copy then had no seat, so only two of the three started nodes had a voter's disk, and the
catalog waited for the fourth, as its rules say. By the rules, a leader reseats any voter that it last saw stopped, so one that resumes a moment
after the others is reseated. That is safe, and no rule can avoid it for a node that starts late. The test was wrong to assume that the seat lasts. It now
takes the copy again until it does (151fa30).

The README's commands, the examples of `building.md`, the main snippets of the four languages and the tests of the installation passed at 56fa8cb and
a6b459b. The manual's other commands for one machine ran at fbed9e3.

## Are the two changed tests as strict?

**`old_disk_test.cpp` in 151fa30: yes.** Only the preparation changed, and the test was at fault, not the catalog: `decide_seats` removes a vacated voter, and
`resumers` counts only a disk that has its seat. With `resumers` changed to want one disk fewer, all three of the guard's cases fail with "did not wait".
But 151fa30 left two flaws. Starting one node late on purpose, once for each of nodes 0 to 3 in both `AStale` cases, showed the first.

| Flaw at 151fa30 | Effect |
|---|---|
| The loop watches only node 1's seat | If node 0 is the late one, both cases wait in vain for 90 s. The copy is then two changes behind, so by the rules it needs node 0, which is not started |
| The loop has no bound, and the cases have no timeout | A catalog that always reseated node 1 would hang the test instead of failing it |

Repeating within `await` until the copy's roster has the same voters as the current one closes both. With that, all eight trials passed, and the test now does so.

**`test_promises.py` in 9e6ba0d: yes.** The abort, its message, the failed read and the digests of the second attempt are checked as before. Only the wait between
wipes changed, as the cluster is rightly no longer healthy there. It now also ends when the first problem is the count of versions that await repair. That is
listed after every other cause of ill health, so all nodes must still be back and the catalog at full strength. The count could hide a committed version, but this
test has none. The wait accepts `healthy` too, so the new behaviour rests on `test_members.py`.

## What the demo installs

| Option | Downloads into an empty root |
|---|---|
| One list for all targets | 703 packages, 614 MB, among them a browser, Prometheus and LAMMPS |
| **One for building, and one more for tests and lint** | 281 packages, 251 MB |

Leaving out GoogleTest and MPI too was not tried. The demo would need a build folder configured without tests, and `make test`
would then compile everything again.

## Not tried

The roots shared the host's kernel and ran no systemd, so the unit and the masking of etcd's service were not exercised here.
The commands that need `ssh`, several hosts or Slurm were not run. `bench/advice.py` and the catalog's figures were not measured again.

## The rewritten manual, read by a newcomer

A tester (a model) who had seen no source followed the README and the tutorial of 0.5.0, and then worked from the manual alone on a local cluster.
Every task succeeded, and the tutorial printed what it shows.

- An MPI heat solver saved in the background, was killed on 4 ranks and went on with 3. Its result had the digest of an undisturbed run on 2.
  It still did after a rewind, a run on 5 ranks under a retention rule, and the loss of all six folders.
- Python read a slice and a cell's history. An MPI-IO program ran under `cairn exec`, was killed, and restarted on other rank counts.
- A credential and a quota refused what they should. Both survived the recovery, as did a pin and the rule. A node came back from a deleted folder.

| Where it got lost | What changed |
|---|---|
| `pkg-config` did not know Cairn, even after `make install`. The library's page sent it to the administrators' pages, and none named `PKG_CONFIG_PATH` | Both pages give the commands |
| `put_box(..., cells_within(..., u.data(), ...))` did not compile, as the vector was not const. The guide avoided that with a const pointer, and did not say why | A `Target` converts to a `Source` |
| No C++ example restarted into boxes with ghost cells | The guide's does |
| It expected `step:200` to find `chk00200.dat` under `cairn exec`, where that is step 2 | The guide says that steps count checkpoints |
| The tutorial's refused save ended with advice about `--rank`, which was beside the point. The advice was chosen by words that two messages share | Of those two, only an ID that is out of order gets it |
| A spool folder that did not exist drew no message | The guide says to create it, and that nothing is reported until a wait lasts 5 s |
| An issued credential's file lacked the administrator's `spool` | The page says to add it |
| It had to print a `Sample` to find its fields. The `python3` on its path was not the one with Debian's NumPy | The example uses the fields, and the page names `/usr/bin/python3` |
| "Run `cairn up` in place of `stop`" does not stop a node for a new disk, and the loss of all folders had one clause | Both have their steps |
| The tutorial showed `BUFFERED`, `PARENT`, `base` and a `STORED` above `SIZE` before any was explained. The concepts lacked "spool" and "stage" | They are defined |

The three diagrams of the concepts render in Mermaid 11. But the first had three nodes where a cluster needs four, and the second's "any one node may fail" read as a warning.
The third said that a read stages a version back, a term that the page never defined. All three were changed.

`run.history` gave `buffered=False` for versions in the buffer, which looked like a bug. The field's own documentation says that only `versions` fills it in.

The solver had 11 MiB a version, which fits the library's memory, so this says nothing of a spool under pressure. C, Fortran, Slurm and real hosts were not tried.

## Rules that the user's manual leaves out

`up` holds the ports that it chooses until it exits, so clusters of any users can start at the same time. Nothing holds the ports
of a node that is stopped: the same user's next clusters avoid them, but another user's may not.

Of `put --command`: If `put` fails first, the command gets SIGTERM. It reads `put`'s standard input if that is a file.
If it is a pipe, a terminal or another device with data, a command that reads it aborts the version: make the producer part of the command, or add `</dev/null`. Nothing that the shell's start-up files print is stored, in a bash script either; with `BASH_ENV` set, that needs a writable `/tmp`.
