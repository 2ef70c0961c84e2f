# Leads on the libraries, files, the mount and exports

Testers (models) suspected these in 0.5.0. "Ran" means on the real programs of 0.6.0, "test" that the fix's test was run again, and "read" only the code or such a test.

| Lead | Done | Verdict |
|---|---|---|
| yt's `covering_grid` with ratios 2 and 4 | Ran | [Fixed](bugs/yt-covering-grids-misplace-cells.md) |
| `restore --archive` stalls after its meeting | Ran | [Fixed](bugs/stalled-archive-restore-undoes-a-later-one.md) |
| JAX arrays are saved too early | Ran a stand-in | [Fixed](bugs/jax-array-is-saved-before-it-is-filled.md) |
| An export with an unnamed attribute, or a time of NaN | Ran | [Fixed](bugs/export-of-odd-attributes.md) |
| `cairn up` names `cluster.toml.new` | Ran | [Fixed](bugs/message-names-a-draft.md) |
| `save` beside unflushed writes | Ran on FUSE | [Open](bugs/save-misses-unflushed-writes.md) |
| A read into a masked `out` | Ran | Fixed before: it is refused |
| Zarr loses -0.0 in complex numbers and records | Ran | [Fixed before](bugs/zarr-export-loses-zeros.md), as are Zarr 3's nested records |
| `rm RUN $version --yes` with an empty variable | Read | Fixed before: a whole run needs `--all` |
| bfloat16 is saved as float16 | Test | [Fixed before](bugs/untyped-values-change.md) |
| A spool's write hangs | Test | [Fixed before](bugs/hung-spool-write-aborts.md) |
| The best effort waits uncompressed | Read | [Fixed before](bugs/best-effort-waits-uncompressed.md) |
| `Commit.failure()` after a `MemoryError` | Ran, with one injected | Fixed before: any exception is the outcome |
| A save as Python ends | Test | [Fixed before](bugs/python-saves-as-it-ends.md) |
| A device read writes gaps back | Test, on a stand-in | [Fixed before](bugs/reads-change-other-memory.md) |
| Fortran's history of large unsigned values | Ran | [Fixed before](bugs/history-misreads-cells.md) |
| Nothing decodes a frame before its reader | Read | Fixed before for `verify`. A commit still trusts its encoder |
| `export` drops links and empty folders | Test | [Fixed before](bugs/export-drops-links.md) |
| A failed export to HDF5 crashes its caller | Test | [Fixed before](bugs/failed-export-crashes-its-caller.md) |
| A file is opened for writing after a restore's plan | Ran | Fixed before: it looks again just before the move, and exits 7 |
| One AMReX rank fails to read, and the others wait | Read | [Fixed before](analysts-tools.md), and still untested, as CI's AMReX has no MPI |
| A fork during the spool's direct I/O | Ran | Not seen: 168 MB went through the spool beside 127 forks, and came back right. No old kernel was tried |
| `status` of 10,000 runs outlasts its second | Ran | Not seen in 16 calls of up to 2.9 s in all, with 120 or 400 attributes a run. The second still holds for the question to the coordinator |
| `save --exclude` leaves a link without its data | Ran | None. The user left that data out by name, and a link to an excluded log is common |
| A refused `restore --archive` leaves a new, empty DIR | Ran | True, as the ranks meet there. It exits 7, and no file changes, as the manual says. Files that another host has open cannot be seen |
| The mount's `step:N` mixes two versions | Ran | None. The name follows its step, as everywhere, and a folder that was entered keeps its version |
| `step:N` of a lost version gives `ENOENT` | Ran `get` | None. That name means a fit version, and is "not found" for every command |
| `array[-1]`, gaps and complex samples | Ran | None. Indices are coordinates, so `[1:-1]` is empty; cells outside are masked; a gap's sample is `None`; complex samples are whole |
| Complex boxes on a base of pairs abort | Ran, on pairs that 0.6.0 wrote | None. The abort names the clash, and the changelog the step |
| HDF5 gives a record of `r` and `i` as complex | Ran | None. The file has the record, and h5py reads every such record so |
| Zarr fails on a name that is too long once escaped | Read | None. It is the file system's limit, and no output appears |
| `np.load(version.open(key))` fails in NumPy 1.24 | Ran | NumPy's fault, and a clear error |
| xarray's `decode_times=False` raises `TypeError` | Ran | None. There is no such option, as nothing is decoded. `decode_cf=False` works |
| `quota --archive 0` allows nothing | Ran | None. It says "0 B" |
| An abort's reason keeps its line breaks | Ran | True on standard error, where messages may have several lines. `ls` escapes them |
| A restore of very deep folders is slow | Ran | Only speed: 1.0 s for 1,000 levels and 3.9 s for 2,000. `Folder::enter` walks from the top for each step up |
| A put beside the capture of a CUDA graph | Read | Not tried, as it needs a GPU. The put would fail with an error, and `OnDevice` avoids the wait |
| A failed `unlinkat` leaves `.cairn-probe` | Read | None. It is empty, and [later restores pass over it](bugs/restore-across-project-quotas.md) |
| Another user's record fails each later restore | Read | None. `Folder::remove` never fails |
| A solver starts on a restore that failed while moving | Read | None. The restore has failed, and left its mark. No call replaces many names at once |
| `cairn mount` by another user than root | Not run | `/dev/fuse` is closed to them on the test machine |
| One thread's exception drops the others' queued gets | Ran | [Fixed](bugs/python-queue-drops-another-threads-get.md#a-second-case-a-thread-that-gave-up-dropped-the-others-gets) |

The restart that [spinning ranks slow down](testing-the-hosts-proxy.md) has no script. Its only sign is a ratio of times on a core that they fill, which a shared machine cannot judge. Its cure is work on speed.
