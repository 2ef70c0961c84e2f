# Several launchers, and tokens that come again

## The problem

0.3.0 went down an ordered list of launchers and took the first whose variables were set. Three runs showed it wrong.

| Launch | Result |
|---|---|
| Two tasks of `srun` each start two workers with `RANK` and `WORLD_SIZE`, as DeepSpeed does | Slurm came first. Two parts of four committed |
| A rank of `mpirun` calls `sbatch`, and the new job runs `srun -n 4` | Open MPI came first. All four tasks restored rank 0's files |
| A task of `srun` calls `sbatch`, and the script saves | The script had the old step's variables, and waited for three more ranks |

No order serves both the second case and `mpirun` inside a job, since both have the same two sets of variables.

## What a real Slurm shows

These were run on Slurm 22.05.8 with four nodes on one host, Open MPI 4.1.4, and the Hydra of MPICH 4.0.2.

- The script of a job that a task submitted differs from task 0 in nothing but numbers and `SLURM_UMASK`, if the step had one task
  on each node. Only its parent's title, `slurmstepd: [2.batch]`, says what it is.
- `mpirun -n 2` on four nodes starts `orted` through a step of four tasks. So an ordinary launch has a sign of more processes than ranks.
- Hydra gives its ranks the batch script's `SLURM_GTIDS`, `SLURM_TASK_PID` and `SLURMD_NODENAME`, but their proxy's `SLURM_PROCID`.
  A host's name must not be taken from Slurm there.
- The parts of `srun A : B` share a step's ID and count, but not `SLURM_SRUN_COMM_PORT`. Inside an ordinary allocation no variable marks them.
- This release sets no `SLURM_JOB_START_TIME`.

## Options

| Option | Verdict |
|---|---|
| Refuse whenever two signs differ | Refuses `mpirun` in every job of several nodes |
| The sign with most processes counts | Makes every task rank 0 of 8, if a rank of 8 submitted the job |
| Arithmetic alone: the inner launcher has more ranks, and a rank no lower | Takes rank 5 of 8, left from an earlier launch, for a rank inside each of four tasks. Refuses `torchrun` if it orders the hosts otherwise than Slurm |
| The store refuses a second process that asks as the same rank | The first has the wrong files by then, a restore by ID never asks, and a repeated command is harmless |
| The nearest ancestor with a launcher's name | `torchrun` and DeepSpeed are just `python` |
| **The variables that were set last count, unless another sign has more processes** | Chosen |

`/proc/PID/environ` has what each ancestor was started with, so the fewer ancestors share a sign, the later it was set. Variables that
`srun` only passes on arrive together with Slurm's own, in the process that `SLURM_TASK_PID` names, and count as older. The walk ends at the first
ancestor with no sign. A process under no launcher reads nothing.

Where the ancestors show no order, the arithmetic decides, between launchers of different levels only. That keeps the ordinary nestings working in
a container that hides its ancestors, and it leaves the hole in the table's third row there. `docs/launchers.md` says so.

A first plan dismissed every variable that a task was started with as another job's. But `exec` replaces what `/proc` shows, so
`srun -n 1 env RANK=1 WORLD_SIZE=4 cairn put` looks the same, and each such worker would have committed alone. So a sign of more processes always refuses.
The one exception is a step whose task is `orted` or `prted`.

What stays unseen: workers that set no count and whose numbers are all below the launcher's count or equal to its own, and several independent
launches that each have at least as many ranks as there are tasks.

## Tokens

`peek` remembered a job's version so that late ranks got the same one, and refused only if the first rank asked again. A Slurm that is set up
again has a new job 1, and a launcher that restarts its workers keeps their token. Both were given an old version.

| Option | Verdict |
|---|---|
| More variables in the token | Done, so that a new job 1 is not refused as the old one. It makes repeats rare, not impossible, and does nothing for `--job` |
| Remember which ranks have asked, and their count | A rank that died before it asked gets the old version in the next launch |
| Forget after a time | Workers restart within seconds, and a forgotten answer gives late ranks another version |
| **Give the remembered version only while no newer one is fit** | Chosen. It needs nothing but the version |

The cost is that a reader of several ranks is refused if a commit falls between its first rank and its last. It gets an error, and can name an ID.
`restart` has the same rule. Only the run's owner commits, so there it matters only when a newer version is marked fit again. Picking afresh for a job
with no live process was rejected: the ranks of `restore --take-over` may come one after another, and would get two versions.

## The example under `KillOnBadExit`

`srun` kills the other tasks when one exits 3, and then reports their signal. `srun -K0` would do, but the script now asks `cairn newest --fit` by
itself, which depends on no setting of any launcher. The old script passed five runs of five on one host, where all tasks end within
milliseconds. So the test delays the tasks of the other nodes.

## Rules that the user's manual leaves out

| Launcher | Rank | Count | Token |
|---|---|---|---|
| `torchrun` and the like | `RANK` | `WORLD_SIZE` | Give `--job` |
| Open MPI | `OMPI_COMM_WORLD_RANK` | `OMPI_COMM_WORLD_SIZE` | From the launch's ID, and its key or, in release 5, Slurm's job |
| `prterun` | `PMIX_RANK` | Give `--ranks` | From the launch's ID |
| MPICH, Intel MPI | `PMI_RANK` | `PMI_SIZE` | From `PMI_JOBID`, `PMI_KVSNAME`, `I_MPI_HYDRA_UUID` or the enclosing step; with none, give `--job` |
| MPICH with `-pmi-port` | `PMI_ID` | Give `--ranks` | The same |
| MVAPICH | `MV2_COMM_WORLD_RANK`, or `MVP_` | `MV2_COMM_WORLD_SIZE`, or `MVP_` | The same |
| Flux | `FLUX_TASK_RANK` | `FLUX_JOB_SIZE` | From `FLUX_ENCLOSING_ID` and the job; else give `--job` |
| `jsrun` | `JSM_NAMESPACE_RANK` | `JSM_NAMESPACE_SIZE` | Give `--job` |
| Cray PALS, ALPS | `PALS_RANKID`, `ALPS_APP_PE` | Give `--ranks` | From the application's ID |
| `srun` | `SLURM_PROCID` | `SLURM_STEP_NUM_TASKS` | From the job, its start and restart count, the step, and `srun`'s port |
| IBM POE, HTCondor, AWS Batch | `MP_CHILD`, `_CONDOR_PROCNO`, `AWS_BATCH_JOB_NODE_INDEX` | Their own | Give `--job` |
| `blaunch`, `pbsdsh`, other PMIx launchers | `LSF_PM_TASKID` less 1, `PBS_VNODENUM` or `PBS_NODENUM`, `PMIX_RANK` | Give `--ranks` | Give `--job` |
| Any other | Give `--rank` | Give `--ranks` | Give `--job` |

| Launch | The ranks are |
|---|---|
| `mpirun` in a batch script, also where it starts its daemons through `srun` | Those of `mpirun` |
| `torchrun` or DeepSpeed in each task of `srun` | The workers of all tasks |
| `srun -n 4 mpirun -n 2`, or workers whose `WORLD_SIZE` is below the number of tasks | Refused |
| `srun -n 4` in a job that a rank of `mpirun -n 4` submitted | Those of `srun` |
| That job's script itself, or `srun -n 2` in it | Refused |
| The script of a job that a task of `srun` submitted | One rank |

Cairn learns which variables were set last from the process's ancestors in `/proc`. Where those do not show it, as in a
container with process IDs of its own, launchers must agree or nest in the ordinary way: a scheduler's tasks, then MPI's
ranks, then a framework's workers. The inner one must then have more processes than the outer, and a rank that is no lower.
Variables left from a larger launch can look like that. A save then aborts, as its ranks do not all arrive once. Nothing would show it
in `restore --per host` or `rank`, so that exits 2 there: unset the scheduler's rank, or give `--rank` and `--ranks`.

A variable of an unknown launcher is refused beside a known one if it, or the count beside it, shows more processes. So is one
that was set after the launcher's and equals neither the rank nor the rank on its host.

### Tokens

No launcher's ID is unique for ever: a Slurm that is set up again counts its jobs from 1. So a token never selects a version: each
meeting chooses anew.

Where `/proc` hides other users' processes, a step of several parts (`srun A : B`) needs `--job`. There, too, the script of a
job that a task submitted may need `--ranks 1`.
