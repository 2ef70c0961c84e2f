# xarray gave other cells than those asked for

A tester (a model) found all of these. The tests are in `tests/python/test_xarray.py`.

| Bug | Cause | Fix |
|---|---|---|
| On an axis of over 2^24 cells, `sel` counted positions | The coordinate was left out to save memory | Every axis has one. xarray 2026.9 keeps a `RangeIndex` as it is. 2023.1 fills it in only as the unused default of a `getattr`, so a subclass answers that one question with the index. For 2^28 cells, it had taken 2.1 GB |
| A place before the first step had values | xarray composes lazy choices modulo the axis, before the backend sees them | The lazy array composes them itself, from ranges. That also spares 2023.1 a list of all places: 8 TiB for 2^40 |
| A series of integers over 64 steps failed | A version that was not asked for had a gap, which was filled with NaN | The rows are chosen first |
| A remade archive said `Lost` for good | Openings share a Store | A shared Store that says so is replaced. Each version still checks its own identity. A Store for each opening was rejected, as 64 kept versions could hold 64 of them |
| Unsorted cells took 50 times as long | Halves of an unsorted list span nearly the whole | They are sorted before they are halved |
| `open_mfdataset` found no run | It makes names absolute paths | The working folder is taken off again, unless a run has that very name |
