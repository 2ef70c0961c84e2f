# Complex numbers, halves, booleans and records

Python refused all four. Fortran saved a complex number as two reals along an added dimension, so no reader could tell it from a vector.

## Types of their own, with parts

Programs of 0.4.0 count the parts of a complex number or a half in their shapes. So each new type has `parts_of`, and a call may always take the
elements for those. A put that states no type gets the whole type, unless its shape counts parts. A read of complex cells from an array of reals with a first
dimension of two is turned into a read of those reals, once, in `Array`, for every language.

One break is left: `CAIRN_TYPE_OF` gives the whole type. The alternative was that a box of complex numbers, written in the obvious way, saves half of them.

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
