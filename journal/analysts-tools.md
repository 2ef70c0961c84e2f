# xarray, yt and export

A tester (a model) could get a run into none of the tools that analysts use, and handles did not pickle. Times here are rough: the machine's 32 cores had a load of 25 to 40.
Four local nodes are compared with local files in the page cache.

## Pickling

A handle pickles as the configuration's path and names. Opening a version for each of dask's tasks would cost more than most of them, so a process shares a store and the last 64 versions.
A version's job, attempt and opening time go along, so that one which is written anew after a loss is not taken for it.

## xarray

Milliseconds from `bench/analysis.py`, against xarray on Zarr:

| | 500 steps of 32³ | Zarr | 3 steps of 320³ | Zarr |
|---|---|---|---|---|
| Open | 331 | | 7 | |
| A cell's series, opening each version from Python | 502 | 67 | 2.7 | 4.6 |
| The same through `history_region` (chosen above 64 steps) | 110 | 51 | | |
| A plane's series | 99 | 46 | 25 | 73 |
| One step | 1.3 | 0.6 | 231 | 176 |
| The maximum of all, with dask | 865 | 720 | 207 | 526 |

Between the two rows of a cell's series, the library's own `history` also fell from 185 to 98 ms, so not all of the gain is this change's. Opening lists every version's arrays, as bounds may move.

What went wrong on the way, all with xarray 2023.1:

- Its adapter for lazy indices gave other rows than NumPy for a slice with a negative step. The backend now takes all but pointwise indices itself.
- With `chunks=`, it asks for the time of a file of the run's name. Hence `cairn://`.
- It fills a coordinate's labels in even if they are a range: 8 TiB for sparse bounds. Very long dimensions first had none, so `sel` counted
  positions there and gave other cells. See [the later fixes](bugs/xarray-places.md).

## yt

`load_amr_grids` has one refinement ratio, and wants all particles in memory. So this is a frontend, with the grids and field names of yt's own reader of plotfiles.
Particles need not lie on the fields' grids, so the first reader located each one. Each tile's saved bounds nearly always show that all its particles are one grid's, and then
only the wanted row is read. Seconds for two levels of 192³ and 3 million particles:

| | Plotfile | First | With bounds and batches |
|---|---|---|---|
| Load | 0.3 | 0.2 | 0.2 |
| The gas's mass | 1.2 to 2.7 | 0.6 to 1.7 | 0.7 |
| One component of all particles | 0.06 | 1.0 | 0.09 to 0.19 |
| Their deposit | 0.7 | 1.7 | 1.9 |

The deposit asks for one grid at a time, and was not made faster. Saving those particles took 141 ms against 145 for AMReX's `Checkpoint`, and restoring them 594 against 754. For 1,000, it was 20 against 4, and 7 against 2.

Particles are arrays, and not a block for each tile, because only an array can be erased as a whole: on a base, the blocks of tiles that have emptied would bring old particles back.
A dense array by a global number would suit analysts better, but a save would then wait for all ranks.

## Export

It is Python, as h5py and zarr are the well-kept libraries, and linking HDF5 would burden every host. Chunks follow the boxes, so that frames are seldom read twice, and one batch is read while the last is written.
For 262 MB it took 387 ms as HDF5, against 484 for reading all into memory and writing that; as Zarr 660, against 417 for the same with no sync. For 262 kB, 14 against 9, and 19 against 6.
HDF5 crashes at exit after a write that failed, so the command then leaves without running exit handlers.

## What an independent test found

A tester (a model) built AMReX from source with MPI and assertions. Particles that three ranks had saved, with and without a base, came back bit for bit on one, three and four ranks, on three sizes of
grid, and on one level in place of three. But if one rank failed to read and caught the error, the others waited in the reduction for ever. That reduction now carries the failure. CI's AMReX has no MPI, so no test there covers this.

Records with padding, as most C structs have, could not be exported as Zarr, whose records have no gaps. They are now packed.

## Rules that the user's manual leaves out

A dimension that counts from 0 to beyond 2²⁴ has no labels, and is selected by position.

An export holds about 50 MiB of values at a time, and the list of one array's boxes. An empty part of a name becomes `%`. zarr 3 cannot hold records with a field that is an array.
