# Three fixes of `exec` took in too much

A tester (a model) found these by reading the fixes. Each script passes on the code before them.

| Script | Cause | State |
|---|---|---|
| `exec-saves-the-rest-of-a-deleted-checkpoint` | Any empty file that is deleted counts as a marker, and the rest is saved again, even if files with bytes have gone too | Open |
| `exec-rename-replaces-a-kept-folder` | `clear_older_folder` empties a target of older stubs, whatever the rename is for | Open |
| `exec-stops-when-a-threads-rank-writes-nothing` | `awaits_thread` has no end, even for a rank that has opened nothing | Open. The bug before it was a silent loss, so that fix stays |
