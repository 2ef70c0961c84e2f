# Complex numbers, halves, booleans and records

Python refused all four. Fortran saved a complex number as two reals along an added dimension, so no reader could tell it from a vector.

## Types of their own, with parts

Programs of 0.4.0 count the parts of a complex number or a half in their shapes. So each new type has `parts_of`, and a call may always take the
elements for those. A put that states no type gets the whole type, unless its shape counts parts. A read of complex cells from an array of reals with a first
dimension of two is turned into a read of those reals, once, in `Array`, for every language.

At first `CAIRN_TYPE_OF` and `type_of` gave the whole type, lest a box of complex numbers that is written in the obvious way save half of them. But a box of 0.4.0 that
counts reals would then overrun its memory once recompiled. A tester (a model) gave both their old values back. The whole type has new names, `CAIRN_ELEMENT_OF` and `element_of`, which the
docs' examples use. Deriving one macro from the other by comparisons failed: it expanded to 9 kB, over C99's limit for the string in a user's checking macro.

The tester also found that only old data had been made to fit new calls, and not the reverse. `get_blocks` and `Array::read` refused the parts of new data, and `history` of one
part called every new version uncovered. All three now answer. What remains follows from the new form itself: listed shapes and bounds lack the added dimension, and whole boxes on a base that has
pairs abort the version, naming both boxes. Choosing the form by the base was rejected, as a rank cannot know that another has erased the array. Old binaries never meet the new library, whose soname differs.

## Compressing complex numbers

The predictor differences at distance 1, the row and the plane. With interleaved parts, distance 1 is useless, and the slowest dimension is lost. So a frame's parts are split
first, which costs one pass over 256 KiB each way. The modelled codec already took interleaved variables. Ratios for a smooth wave of 64³ (`bench/analysis.py`):

| Saved as | Fast | Best |
|---|---|---|
| Pairs of reals, as before | 1.31 | 2.22 |
| Complex, split | 1.37 | 2.22 |
| Two blocks of reals | 1.37 | 2.24 |

## Records

| Where the fields could go | Why not, or why |
|---|---|
| A header inside the block, as in an NPY file | C could not read the structs from offset 0 |
| A second, hidden block | Every listing, erase and inheritance would have to know of it |
| A string in the layout (chosen) | The bytes stay raw. Other entries leave it out, so their bytes are as before |

Boxes of records are refused: an array's head has no room for fields, and a field to an array compresses better and can be read in every language.

## What an independent test found

| Found | Now |
|---|---|
| 3,000 fields aborted the version at its commit, and 30,000 crashed the writer | A put refuses more than 30 KiB of them, and the version goes on |
| A slice of booleans with a gap raised `TypeError` | It is masked |
| The frame fuzzer drew only the first eleven types, so it made no split frame | It draws all |

## Rules that the user's manual leaves out

`bool`, `_Float16` and complex numbers have the types `boolean`, `f16`, `c64` and `c128`, which `element_of<T>()` gives; `type_of<T>()` knows only plain numbers. A block of complex numbers goes with memory of their reals, and the reverse. `long double`, `__float128` and 128-bit integers have types such as
`f80_bytes`, whose shapes count bytes, and which Python reads as `uint8`.
