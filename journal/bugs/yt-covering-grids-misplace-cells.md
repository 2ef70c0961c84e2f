# yt's covering grids had wrong cells from a ratio of 4 on

- **Found by:** a tester (a model), as a wrong mean of a linear field.
- **How it showed:** With ratios 2 and 4, cells of `covering_grid` were off by up to the field's whole range. With any ratio of 4, `smoothed_covering_grid`, from which ghost zones come, interpolated one cell off.
- **Cause:** It is in yt, whose reader of plotfiles gives the same cells. Those classes take a level's number for the count of its refinements, and put a coarse cell's centre one fine cell from its edge.
- **Fix:** A dataset with another ratio than 2 gets subclasses that correct both. They use yt's private methods, and were run with 4.1.4 and 4.4.2.
- **Test:** `test_covering_grids_have_each_cell_in_its_place`. The comparison with the plotfile's covering grid had demanded the wrong cells, and now lays that file's grids over each other.
- **Wrong at first:** The two corrections still left values near -250 at a level's edge. yt skips coarse levels that it thinks are covered, by too narrow a margin, and its filler -999 got in. It now starts from the root.
- **Rejected:** An empty level between the two would renumber the levels, and a selection that ends there would have holes.
- **Left:** With a ratio of 3, the tester saw `proj` raise `RuntimeError`. That was not run again.
