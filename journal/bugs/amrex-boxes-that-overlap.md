# A MultiFab whose boxes overlap aborted every checkpoint

**Found by** a tester (a model), with a surface field on a mesh that is also cut in height.

**Cause.** The adapter put each box's core into an array, whose boxes may not overlap.

| Option | Against it |
|---|---|
| Cut each box by those before it | Boxes may disagree about a cell, and each must get its own value back. The rims' rows would need a new format |
| Store such a MultiFab as plain blocks | It could not be read by coordinates, nor restored on other boxes |
| A box that overlaps an earlier one has an empty core | Chosen. All of it is then rim, which is already a box's own, and the array gets what no earlier box has |

Stored versions had disjoint cores, so they read as before. The cells that such a box alone covers are stored twice.
