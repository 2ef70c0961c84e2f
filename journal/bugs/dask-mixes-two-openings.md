# Two openings of a run shared dask's keys

- **Found by:** a tester (a model), as `xarray-reopened-run-gives-old-values` and `xarray-mixes-two-openings`.
- **How it showed:** With `chunks={}`, a new dataset gave an earlier one's values under its own labels.
- **Cause:** xarray names the tasks by its arguments and a file's time, and a run has none.
- **Fix:** The back end's variables are of a class whose `chunk` adds a random part to that name.
- **Test:** `test_two_openings_share_no_values`, with Debian's and the current xarray.
- **Wrong guess:** Returning dask arrays would not help, as xarray wraps and renames them. The first fix missed the
  coordinate `version`, which the current xarray turns into a plain variable; the test showed it.
- **New bug of the fix:** The class spread into pickles, as a tester (a model) showed. It now pickles as a plain variable.
