# A buffer on a job's own hosts

## The problem

Of seven leading machines, two have a dedicated tier. Everybody else has an allocation, a disk or memory on each host, and no root.
A tester (a model) built such a buffer by hand on a Slurm of 12 hosts, from `init`, `srun cairn node` and `recover --yes`. It worked, but:

- each later job needed the disaster command, and 13 to 20 s;
- a recovery that has no old catalog spares all versions from their rule, so a run with `--keep-last 2` and a quota of five versions stopped in its third job;
- one host that was dead at the start stopped the job, and nothing could be pruned between jobs.

## Going on from the last job

| Option | Outcome |
|---|---|
| An ordinary recovery without its waits | Needs a second meaning in each of its doubts: fences, held credentials, spared versions, void sources. The log also lacks owners, reads and finished sweeps. Not built |
| A flag "ended cleanly" that the founding believes | The same gaps, and the flag is a second thing that must be true. Not built |
| **Leave the catalog in the archive** | Chosen. The next founding reads it as a recovery reads a whole old catalog, so no doubt arises and none needed a new case |

The handover is also the only proof of a clean end. It is written after the catalog has halted for good, so no commit can follow it.
Writing it and then stopping the nodes would leave a moment in which a stray writer is acknowledged and lost in silence.
The [counter](one-holder.md) only spares the next job its wait of 9 s. So a job that fails before it founds anything hides no earlier loss: the log's last incarnation still has no handover.

A killed job's successor is a forgetful recovery, with one difference. A job's buffer confirms no pin or rule before the archive has it, so the rules go on pruning.
Otherwise each job that met its time limit would leave its last versions for good.

The job's process wins the archive before any node runs, and blank nodes found that incarnation as they would found the first. A refusal therefore launches nothing.

Each entry of the log lists its catalog's ancestors, which would have made the log grow with the square of the jobs. No folder of an earlier job comes back, so a job lists only eight.

## Starting the nodes

Ports, addresses and free space are known only on each host, so an agent there reports them, and the configuration is written afterwards.
The secret is in a file in the archive: arguments are public, `pbsdsh` passes no variables, and the ranks need a shared file anyway.

A launcher that lacks one host may end the rest at any later time, so a launch counts only if it is whole. One that fails is repeated in 32 parts, which finds a dead host among 1,000 in two more rounds.
One `srun` for each host from the start would be simpler, but would send the controller 1,000 steps in every job. `mpirun` ends everything when it loses a host, so it does run once for each.

Nodes die with their agent by the kernel's hand. An agent leaves when the job's port refuses it, but waits 10 minutes on mere silence, since its nodes may hold the only copy.

## What a real Slurm taught

- `scancel` and the time limit signal every process of every step, and `srun` then says that it forces the step's end. In 22.05 the tasks still have until `KillWait`. So agents and nodes ignore the job's signals.
- The batch script's shell dies of that SIGTERM, unless it has a trap or has used `exec`, and Slurm then kills whatever it can find of the script's processes. A line in the guide would not have made the default safe.
  So agents that have had SIGTERM and then lose their job close the buffer themselves.
- After a host's death, the retry's `srun` waited for ever. The dead step keeps its cores until Slurm gives the host up, so retries get `SLURM_OVERLAP=1`.
  The first guess, that Open MPI waited for a daemon on the dead host, was wrong.

## The end

Restart points go first by the means that let a version [overtake](overtaking.md) an unreadable one: the log keeps the places of those that are passed, so a successor can name them.
A run's choice stands until it is persisted, or quick commits would let none arrive.

The end waits for an archive that is out, but not for a version that cannot be read. It first went by the health's `needs_recovery`, which dead nodes never set, since they may return. A job that had lost three hosts of eight then waited for ever.

The first margins trusted the drain's latest rate, and counted an unmeasured drain as a tenth of the job. Either could have ended a command hours early, so the rate is now a median, and a step must stay due for a while.

Striping stays. To survive its host, as many bytes must leave it as a version has: a slot on the own host would cut the network's 1.14 bytes for each stored byte to only 1.09.
Only the ranks' home is local.

## Figures

`bench/job_buffer.py --jobs 100`, with 16 hosts as processes on one machine of 32 cores, and a stand-in for `srun`. Other work kept its load at 60 to 150, so it ran twice. Starts are medians of five.

| | Goal | First run | Second run |
|---|---|---|---|
| From the command to serving, with an empty archive | | 1.31 s | 1.55 s |
| The same with 10,000 versions | 2 s | 1.79 s | 3.61 s |
| The same after 100 more jobs | 2 s | 2.98 s | 2.72 s |
| From the last commit to the exit, over the time of the bytes left at 50 MB/s | 1.1, and 1 s | 1.03 | 1.03 |
| The next job's read by one process, over the time of its bytes | 1.1 | 1.01 | 1.01 |

The start's goal is not shown to hold, and needs a quiet machine. Each founding reads the whole log beside the handover, which is the next thing to spare.
Under the real Slurm, 4 to 6 hosts served after 1.5 to 1.7 s from a small archive.

## Not done

The time from a host's death to the restart was not measured: its timers come to 8 s, and at most 3 s more for the command to end.
The comparison with SCR, the cost to a solver beside the nodes, and any run on real machines or on more than 16 hosts. PBS, LSF and Flux have met only stand-ins.
A reader that uses a running job's buffer does not move to the archive when the job ends.

## A second test

A tester (a model) that had not written this tried it as an ordinary user, with a directory as the archive, on one machine with a load of 80 to 200.

| Tried | Outcome |
|---|---|
| 104 rounds of one to four jobs and commands between jobs on one archive, of which one might be killed, paused, interrupted or terminated | No silent loss, no lost pin, no process or folder left |
| 34 jobs killed or paused among their commits or in their drain, with a successor waiting | Each loss was announced. The old job acknowledged nothing that began after the new one's first commit |
| 26 jobs on 2 to 6 hosts, with a stand-in for `srun`: ended as by `scancel`, paused in their start, or losing a host there | No loss |
| An archive that fills, vanishes and returns, or is moved, copied or replaced; odd and relative paths; modes of files | As documented, but for the first find |

### Found and fixed

- Nothing could be pruned from a full directory between jobs. Each job wrote the log's first entry again, and without the reserve.
- A job that lost the archive while it started waited out its timeout, and exited 6.
- When agents closed the buffer without their job, one that asked after the others had left kept its nodes for 10 minutes. It now leaves when it sees the handover.
- The test for that, which pauses one host of six, showed that all agents could leave without writing a handover, so the next job would report a loss that was none.
  The likely cause is that an agent which is only told "closed" has no map, and so does not know the coordinator. Those with the first five nodes now write it if it is absent after 2 s.

### Found and left

- A host among the first five that dies after it has answered, and before the catalog is founded, ends the job with 6 after its timeout. The command has not run.
- A paused job that wakes between its successor's verdict and first entry may still persist a version that the successor has just named as lost. That happened 3 times, and errs on the safe side.
- If an archive is replaced by an empty directory, its job acknowledges until its lease ends, which took 6 s. It wrote no version into the new one, and waits for its own to return.

### Not tried

S3, NFS, IPv6, a real scheduler, `--retries`, time limits, and more than six hosts.

## A first host that dies at the start

The catalog was founded by the first node, once all five first seats had answered, so that none could later pass for a lost disk. One death in that second ended the job.

| Option | Verdict |
|---|---|
| Start again without that host | It needs a new claim, and the first try may have logged its entry, which reads as a loss |
| Count a fresh seat as one that has forgotten nothing, so that three suffice | It changes the rule for votes, which the model has checked |
| **Each of a job's first seats installs the first state itself** | Chosen. That state follows from the configuration, and a job's node starts once. Four of five then elect, as after any cold start |

The buffer can then serve before most nodes are up, so the job now waits for them, for as long as more keep coming.

## One command on every host

Kubernetes, and `srun cairn job`, start the same command line everywhere, and there may be no shared folder.

| To meet | Verdict |
|---|---|
| Through the archive, with the secret there | Whoever may read the archive could write to the buffer |
| **At an address, with a secret from the environment** | Chosen. Whoever can listen there leads, so no host needs to know that it is the first |

No command travels: each host runs its own, so the leader's port is no way to run a program. The leader's host has an agent like any other, on a thread.
If the leader is killed, the agents close the buffer by themselves. If it falls silent, they cannot tell that from a cut, and wait.
This was tried on one machine only: with five processes in the tests, and once with 100 and an archive on S3.

## The goals, on an idle machine

`bench/job_buffer.py --tries 3 --mib 128`, with 16 hosts on one machine of 32 cores, and a directory as the archive.

| | Goal | Measured |
|---|---|---|
| Serving, with no versions; with 10,000 | 2 s | 0.47; 1.41 (at most 1.45) |
| From a host's silence until the command runs again | 15 s | 9.1 and 9.4 |
| From the last commit to the exit, for 2.68 s of bytes to S3 | 3.9 s | 2.86 |
| The next job's read of those | 2.95 s | 2.71 |
| 1,000 hosts: serving; the end | | 11.7; 2.0 |

The silent host's processes were stopped, so its kernel still answered. On a busy machine, 10,000 versions took 1.8 to 3.4 s, most of it in the founding.
That still reads the whole log, 5,300 entries, though the handover has their sum. A distant archive will miss the goal until it starts where the handover ends.
