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

## The last run

A fresh clone of 828629e built, and passed its 83 unit suites and cases and 351 system tests. Two more could not start their
clusters: another user's tests on the same machine had taken their ports. `cairn up` keeps one cursor of ports for each user, so
two users' could meet between the probe and the listening. `make test` stopped there, so it has not passed
whole in one go; the tests of the installation had passed at 497d06d with the fixes above.

| Against that race | Verdict |
|---|---|
| One cursor for all users | A file that everyone may write, and whose lock anyone may keep |
| Start again on other ports | The other nodes may have founded a catalog in the archive by then, which only `recover` undoes |
| **Keep each probe bound until `up` exits** | Chosen. It binds without `SO_REUSEADDR` and sets it afterwards, so other probes fail and our servers do not |

A server that is given one of those ports by number can still take it, as can another user's stopped cluster that starts just then.

## What the demo installs

| Option | Downloads into an empty root |
|---|---|
| One list for all targets | 703 packages, 614 MB, among them a browser, Prometheus and LAMMPS |
| **One for building, and one more for tests and lint** | 281 packages, 251 MB |

Leaving out GoogleTest and MPI too was not tried. The demo would need a build folder configured without tests, and `make test`
would then compile everything again.

## Not tried

The roots shared the host's kernel and ran no systemd, so the unit and the masking of etcd's service were not exercised here.
The commands that need `ssh`, several hosts or Slurm were not run. Benchmarks were only started.
