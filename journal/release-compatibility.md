# What 0.5.0 does with the data and programs of 0.4.0

Each feature's author changed the tests that it outdated, so today's tests cannot show what an old program meets. We ran the old ones, from f9f4f70, against an installation of 0.5.0.

## Data

The stored samples open whole in CI. Beside them, five clusters of f9f4f70, of 4 to 16 nodes, were killed under three writers, one of which wrote on bases. Their archives took 2 MB/s, so 190 of the 214 acknowledged versions were not yet persisted.
After `cairn up` of 0.5.0, each version's block had its bytes, from the buffer and again after `persist` and `evict`. A new version could use an old one as its base.

## Programs

| Of f9f4f70 | Unchanged | With the changelog's step |
|---|---|---|
| The minimal examples in four languages, `heat.f90`, the Slurm script, the AMReX adapter's test | Pass | |
| `examples/lammps/run.sh` outside a batch job | Exits 2 at its first save, and names `--job` | Passes |
| `examples/p4est/plot.py` | `NotFound` for a level that no version has | Passes |
| The C and Fortran tests | A rank that calls `restart` alone, as one of two, is refused after 60 s. Complex values have their own type, and no added dimension | Pass |
| The 146 Python tests | 132 pass. Four restart ranks in turn. Four expect a refusal of types that now work. Six demand that a slice fetch whole frames | Not tried; today's tests have those steps |

No break was found that the changelog lacks. The one that costs users most is the first: a documented script stops working. We keep it, as without a token two copies of that script could both go on, and interleave their steps.
