# CI's waits, its schedule, and the manual's examples

**The problem.** At 0.6.0, CI took 38 minutes on 32 cores, and had refused two of the last four changes. The goal was 28, with no check weakened, none retried and no pass remembered.
The release build's system tests took 12,068 seconds of a worker, and the 191 that call `recover` a third of that. `make demo` failed in a fresh clone, and no test ran it.
[The earlier work](ci.md) has the builds, clang-tidy and the workers' namespaces.

The parts below were measured on 32 cores at a load of 10 to 130, without sanitizers. Figures for a whole run are estimates unless they name a commit.

## A recovery's waits

A recovery gives a rival cluster 10 s to make it void, and its own catalog up to 20 s to come back. In most tests neither exists. The tests now set 0.5 s and 8 s.
Of the 186 that got those, 121 had recorded times: **2,532 s before, and 1,137 s after.** Tests of races and of live rivals are marked, and keep the usual waits.
So do three in which the catalog is halted, lost, or lost with all disks, since a short wait could hide a veto that should not come. The fault harness and the known bugs' scripts set nothing.

| Option | Verdict |
|---|---|
| Keys in `cluster.toml` | `cairn up` writes that file and starts the nodes in one step, so it and `init` would each need two flags, and the stored samples an edit |
| Flags of `recover` | An operator in a hurry would be offered a way to skip the veto |
| Variables of the node | Chosen. They reach every node that a test starts, by any way. A node logs them, and refuses bad values |
| A catalog's wait as short as the veto's | Not tried. Some tests recover just after they kill a coordinator, and a failover under load can take seconds |

The two constants also served as timeouts of plain requests. Those stay at 10 and 20 s, so a short wait makes nothing else fail sooner.

## Where the rest goes

A sample of 71 system tests, chosen by a hash of their names, took 284 s of a worker and 205 core-seconds.

| Cost | Measured | Share of that CPU | Why it stays |
|---|---|---|---|
| Idle clusters | Six nodes take 0.2 of a core, at about 530 wake-ups a second each | About 28% | They are the protocol's ticks and beats, which the tests are to test |
| Starting a cluster | 0.7 core-seconds | Up to 25% | Most tests break theirs |
| Commands | 902, at about 30 ms. Starting one takes 16 ms, of which 42% is the dynamic loader's, for 44 libraries | 13% | Loading curl on demand would be a mechanism in the product for the tests' sake |
| Of those, looks after a wait's first 2 s | 180 | 3% | Slower polling was the first guess at the waste. It would gain little, and miss passing states |

So a wait costs CPU as well as a worker. Only nine sleeps in the tests exceed 4 s, and each outlasts a timer of the product on purpose.

## The schedule

| Change | Why | Gain |
|---|---|---|
| The three builds' tests share 28 places, and have 13, 15 and 15 workers | They had 10, 9 and 9 places of their own. At the earlier ratios of 1.2 for ASan and 1.35 for TSan, they ended after about 1,210, 1,610 and 1,810 s | All end after about 1,530 s, before the shorter waits. Estimated |
| Lint runs first, and its failure ends the run | Five of ten failed runs had findings of lint | It costs about half a minute when it passes |
| Six programs of unit tests at once for each build, and six tests of the installation | Up to 48 of the first, and all of the second, began together with the longest system tests | Steadiness. Not measured |
| The file system is synced after the builds | The nodes' first syncs could wait behind the builds' output | Steadiness. Not measured |
| The known bugs do not wait for clang-tidy | It runs at the lowest priority, and they leave most cores idle | Up to their whole time, with a cold cache |

A fixed split of 8, 10 and 10 would do as well today, but a tenth's error in a ratio costs two minutes, and the ratios move with every new test. The number of places follows the machine's limit of process IDs.

Left as they were:

- **Tests wait for all builds.** The builds fill every core, so an earlier start gains no CPU, and starved tests were the main cause of failures by chance.
- **The known bugs run after the tests.** Many load a cluster until it fails, and a script that fails in other words fails the run.
- **Four machines,** which should take 16 minutes. CI has one.
- **Remembering passes** by a hash of the programs, and trying a failure again. Two failures by chance were bugs in the product.

With a cold cache for clang-tidy, the builds, it and the tests need roughly 58,000 core-seconds, which is 30 minutes of 32 cores. So 28 is out of reach on a new machine without fewer checks.
`build-ci/times.txt` now has each phase's seconds and core-seconds.

## A failure says why

`python-conda.sh` once failed with no output. Two tests could each find `build-conda` missing, and one then deleted what the other was installing. That is inferred, and was not repeated.
`conda-prefix.sh` now holds a lock, and shows all that micromamba said if it fails. Each test of the installation notes the commands that fail, with their lines, and CI names each check's exit code.
A failed system test's nodes' logs are kept whole, since the causes of earlier failures could only be guessed at.

Tests can still fail if a node stands still for half a second: the four in [the earlier work](ci.md#tests-that-a-pause-can-still-fail), and two in `test_eviction_looks.py`, where a pause aborts a version that fits.

## The manual's examples

Copies of a page's commands drift from it, so the tests read the pages. A table of blocks by number would break with each new paragraph, and marks in the pages would be text that no reader needs.
So each page has a script that names a block by a phrase in it. Batch scripts run under a real Slurm. C++ fragments are compiled and not run, as they lack a program around them.

A new block, a wrong flag in two others and a wrong method's name were planted, and each failed its page. No block was wrong, but the guides call `uuidgen`, which the list of packages lacked.

## The sample of 0.6.0

`0.6.0-unpersisted.tar.xz` is a cluster that was killed in an outage, with eight unpersisted versions and one open. Its first test failed in two runs of three:
just after the archive's directory is back, `persist` can still answer with the refusal of the cluster's last try. The test now waits for the drain. The stale refusal stays in the product.

## A whole run

A fresh clone of 805c227 took **34 minutes** on 32 cores, against 38 before and a goal of 28. Compiler and clang-tidy caches were partly warm, so a new machine will take longer than that, and than the estimate above.

| Phase | Seconds |
|---|---|
| Lint, tools and builds | 313 |
| System tests, side by side: release, ASan, TSan | 1,464, 1,505, 1,577 |
| Known bugs | 116 |

The release build now has 2,240 system tests, and its workers and both sanitizers' keep every core busy. So the rest must come from the tests' own CPU time.
Five tests failed in each build, none by chance. Four quoted lines of the catalog that had changed, and one took the new stored sample for an old release's. Such tests take no time and so run last, where they were found 25 minutes in.
