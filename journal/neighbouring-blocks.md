# Relating variables that are put apart

The modelled codec found formulas only inside one block. With a block or an array for each variable, Meep's ratio was 1.48 where it could be 2.98.

## Which blocks belong together

Keys could say where a box ends, but every rule that I wrote down failed for some common naming, such as `var0` or `vel_x`. So the data decides. Blocks of one shape wait in
a window, and a sample of 2,048 cells of each is searched against the 12 variables before it. A formula that saves a quarter of the bits ties the blocks between them.
Untied blocks keep their own frames. With the effort `best`, through a running cluster:

| | Athena | Dedalus | Meep | Rayleigh-Taylor |
|---|---|---|---|---|
| One block a box | 1.327 | 1.474 | 2.975 | 2.214 |
| A block or an array for each variable, box by box | 1.327 | 1.474 | 2.980 | 2.214 |
| All boxes of one variable, then the next variable | 1.327 | 1.474 | 1.476 | 1.667 |

The last order would need a rank's whole state in the window. My first build forgot to empty the window at the end, and lost those blocks. The first test caught it.

## What it costs

A loop of `get` would fetch a box once for each variable. So the readers' cache of frames is now as large as the window, and keeps frames that a read used only in part.
Who reads one variable of all boxes still fetches and decodes them all: for Rayleigh-Taylor, 5 times the bytes of narrow frames (computed). Checkpoints far outnumber such reads.
Bases and pruning needed no change, since they keep whole segments.

## AMReX

Ghost cells were one flat row, which the codec could not relate, and are 44% of Rayleigh-Taylor. Their ratio is 1.45 in narrow frames, 1.80 as a row for each component, and 2.12 as
three boxes, each with the two ends of one axis. The adapter now writes those. The valid cells have 2.15.

## An independent check

A tester (a model) put families of up to 42 blocks in [its random histories](unchanged-blocks.md#an-independent-check): copied, lent, streamed and from a stand-in for a device, with 8 to 200 MiB of memory,
one or three threads, and with and without a spool. No byte was wrong. Nor was one in 120 random MultiFabs in three dimensions, with thin, overlapping and nodal boxes, or in the 101 of them that the header of 0.4.0 could save.
That header refuses the new layout.

The budget's new tests had one gap: they passed when modelling cost nothing. `ABacklogAloneBuysLittleModelling` closes it.
