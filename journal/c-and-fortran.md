# C and Fortran: getting at a native array

Fortran codes keep fields with ghost cells, and pass sections of them. A checkpoint may fill most of memory, so
the module must reach a section where it is. That needs its strides, which standard Fortran does not tell.

## Three ways to take any array

| Option | Outcome |
|---|---|
| `type(*)` and a C function that reads the descriptor | Not built. The descriptor's layout differs between compilers, so it could not be in `libcairn.so`, and other compilers' users would have had to compile C against their own header |
| One `class(*), dimension(..)` procedure for each call | Tried first, as the least code. See below |
| One procedure for each type and kind, from one template; strides from the addresses of neighbouring elements | Chosen. 18 kinds compile in 10 s |

I expected `class(*)` to work. A probe passed 20 kinds of argument through it with gfortran 12, and printed the first
elements. Six were wrong, with no error: a whole array and an allocatable with lower bounds other than 1, a
component of an array of structures, a pointer to one, a vector subscript, and a section that came through an
assumed-shape dummy. For the first two, `lbound` says 1 outside `select rank` while the real bounds hold inside.
With typed arguments, and the bounds taken inside, all of these were right.

`class(*)` stays for scalars, so that an ID may be an integer of any kind.

## A compiler bug that would have saved wrong data

`cairn_add` and `cairn_put_borrowed` use memory after they return, so a temporary would be fatal. They take
pointers, which makes the compiler demand `target`. The test that passes `particles%x` then failed:

| Passed to | gfortran 12 | flang 19 |
|---|---|---|
| A plain argument | A copy, with the right values | In place |
| A pointer argument | The structure's address instead of the component's, and a stride of 8 for 24 | In place |
| A plain argument, from a pointer dummy | The right address, and a stride of 8 for 24 | In place |

`is_contiguous` says true and `sizeof` sees nothing. The structure's size does survive in the descriptor, so under
gfortran the module reads that one word and refuses. It cannot repair the address: the second and third rows look
alike, and only one has the right start.

## Checking the type and size of a read

C reads bytes. In Fortran, reading a `real32` block into `real64` values, or half a block, is a mistake that should
be caught. The best of 200 passes over 4,000 cached blocks of 256 bytes, three times, on a busy machine:

| One read | ns |
|---|---|
| `cairn_get` from C, unchecked | 619 to 633 |
| `cairn_stat`, then `cairn_get` | 1,054 to 1,074 |
| `cairn_get` from Fortran, checked where the library finds the block anyway | 761 to 771 |

So `ReadRequest` gained `type` and `whole`. Noting a read with `cairn_add` takes 69 ns.

## Strided blocks

A put gathers straight into the library's buffers. For reads, a request for each row was ruled out, as its keys
would outweigh the data when a row is one number, and so was a stream for each block, which is a round trip each.
The first design, still in a5e48f8, streamed large sections and had small ones share a buffer of 8 MiB. Once
`get_blocks` could scatter from each frame with the arrays' code, that replaced it: one copy of the logic, and no
buffer. The two were not timed against each other. The price is that a section may have only 8 dimensions that
cannot be merged. The change also brought a wrong "corrupt", for a block of bytes whose frames end inside the
reader's elements; such a read now goes byte by byte.

## MPI without MPI

A compiled module that said `use mpi` would fit one MPI library only. `cairn_mpi` declares its own `MPI_Comm`,
which Fortran takes for the same type because both are `bind(c)`, and gets a datatype from
`MPI_Type_create_f90_integer` instead of from a constant. The job token moved from `mpi.hpp` into the library,
since a program that restarts in C++ and writes in Fortran would otherwise have been two jobs.

## Structs that grow

Setter functions would have added two or three calls to every `begin`. Instead each struct starts with its size, and
zero is every member's default, so a designated initialiser is enough. A member added later could land in an old
struct's padding, which is undefined; a static assertion keeps padding out of the structs that callers fill in.
The first growth, a version's times, changed no existing offset.

## On an idle machine

On a busy one, Fortran's `box_write` had seemed to take 1.24 of C++'s time. That was noise. Two idle runs of 4 rounds, at
059ac61 and dc4ffa7, between which the bindings' calls were not tuned, show how far the ratios still move:

| Case | C | Fortran | Python |
|---|---|---|---|
| `bulk_write` | 0.98, 0.94 | 0.98, 0.97 | 1.05, 1.02 |
| `bulk_read` | 0.93, 1.01 | 0.97, 1.00 | 0.97, 0.99 |
| `box_write` | 1.03, 1.02 | 1.06, 1.03 | 1.04, 1.09 |
| `section_write` | 1.09, 1.01 | 1.01, 1.00 | 1.23, 0.99 |
| `section_read` | 1.12, 0.99 | 1.16, 1.01 | 1.19, 1.10 |
| `small_write` | 1.06, 1.09 | 1.26, 1.01 | 1.54, 1.51 |
| `small_read_many` | 1.13, 1.05 | 1.38, 1.37 | 1.52, 1.51 |
| `small_read_each` | 1.04, 1.02 | 1.19, 1.12 | 1.45, 1.37 |

In a profile of Fortran's 600,000 small calls, finding the array's addresses took 21 ms and describing it 11 ms, and no other
routine of the module over 3 ms. A short cut for contiguous arrays could save a few percent at most, so it was not built.

## An empty share

A rank whose array is `u(4, 11:9)` stopped the program. gfortran 12 gives an assumed-rank argument the bounds 1 and -1 for it, and
for an assumed-size `u(4, *)` too. Its tree dumps show the two descriptors equal in every field.

| Option | Compiling the module | Outcome |
|---|---|---|
| Take -1 for empty | 7 s | An assumed-size array would be left out of the version in silence |
| Keep refusing | 7 s | The job dies at its first checkpoint, on some counts of ranks only |
| A procedure for each rank, in all calls | 28 s, and `use cairn` 0.18 s for 0.04 | An assumed-size array then does not compile |
| The same for boxes alone | Between those | Chosen: only boxes have bounds that come from dividing a domain |

A generic name cannot hold both kinds of procedure, so a caller's own assumed-rank argument now needs `select rank`.

## Components by pointer

A function that returns `cells%energy` as a pointer gave `cairn_put_box` the neighbouring components, with no error. These are the words of
gfortran 12's descriptors, as a C function printed them. The stack was first filled with 777.

| The argument is declared | Function's pointer: span | `a = pack(...)`: span | `x(6:4)`: upper bound | `u(*)`: upper bound |
|---|---|---|---|---|
| `real(8) :: v(..)`, also as `type(*)` or `asynchronous` | 24 | 8 | -1 | -1 |
| `class(*) :: v(..)` | 24 | 777 | -1 | -1 |
| `real(8) :: v(:)`, also as `class(*)`, `volatile` or `optional` | 24 | 777 | -1 | Does not compile |
| Either with `bind(c)`: the stride in bytes | 24 | **777** | -1 | -1, or does not compile |

So each interface confuses two cases. `bind(c)`, which had looked like the clean way, would give a packed array wrong cells.

| Option | What goes wrong |
|---|---|
| Assumed rank, refusing -1 | A rank with no rows stops the job |
| Assumed rank, taking -1 for empty | `u(nx, *)` is left out of the version in silence. Before, it did not compile |
| Assumed shape, refusing every span above the element's size | `ids = pack(...)`, which particle codes do, is refused by what the stack held |
| **The same, unless the data starts a block of `malloc` of just the array's size** | Chosen. See below |

An allocatable array is always such a block, and structures that hold the values as a component need a larger one. The word before the data has
the block's size in glibc. It is read with `process_vm_readv`, as `malloc_usable_size` may crash on an address that starts no block.

Two cases remain. Under another allocator the packed array may be refused, and the message says to pass `a(:)`. And the first component of a few structures
of under 48 bytes in all fits the block that the bare values would get, so both programs make the same call on the same memory.

Within a procedure of assumed shape the span cannot be reached, so the calls go through procedure pointers to bodies of assumed rank. External bodies
would have needed no pointers, but gfortran compares them with their interfaces, also when those are declared by `procedure(...)` or reached by `entry`.
Compiling the module takes 22 s. Other compilers get the bodies directly.

## Rules that the user's manual leaves out

`cairn_put`, `cairn_put_borrowed` and `cairn_get` are macros that see the type of the numbers that their pointer points to. A put
records it, and a get gives `CAIRN_INVALID` if the block has another. Memory of `void`, characters or structs is raw, and goes
with any block. Put parentheses around a compound literal that is the data, and cast a pointer to an incomplete struct to `void*`.

A struct cannot see the type of its pointer, so there you state it. `CAIRN_ELEMENT_OF(pointer)` gives it, and `CAIRN_BYTES` means raw.
`CAIRN_TYPE_OF` is for a box or section that counts parts: the two reals of a complex number, or the bytes of a `_Float16`.

A struct that starts with `struct_size` may grow: the
library takes the members that an older program lacks as zero, and refuses a newer program's struct only if it
sets a member that the library does not know. Structs that only the library creates may grow too, which is why
lists of them hold pointers.

A call takes a scalar or an array of any rank, intrinsic type and kind. A section is read or written where it
is, with no temporary, and may have gaps along up to 8 dimensions. `cairn_put_box` and `cairn_read` need a rank that is known
when you compile. gfortran gives an empty `u(11:9)` to `cairn_put` or `cairn_get` as if its size were unknown, so pass the section `u(lo:hi)` there.

| Element | Is saved as |
|---|---|
| Integers of up to 64 bits, `real32`, `real64` | Themselves |
| Complex numbers of those two kinds | `cairn_c64` and `cairn_c128`. They are also read from pairs of reals along a first dimension, and into such pairs |
| Logicals | `cairn_bool` for `logical(c_bool)`, and otherwise integers of their width |
| Strings | Bytes, along an added first dimension |
| `real(10)`, `real128`, `integer(16)` | The same, with the type `cairn_f80_bytes`, `cairn_f128_bytes` or `cairn_i128_bytes`, which no other kind can read |
| A derived type | Put each component, as in `particles%x`, for which the compiler makes a copy; or `transfer` it |

**A block** keeps its bytes, so C and Python see `a(3, 2)` with the shape `(2, 3)`. With more than 8 dimensions it
is a flat list. `cairn_get` fails unless the block has the type and the size of the values, and their extents if both have
as many above 1; with `first=`, it reads from that element on. A block of bytes goes with any type, and a string with any block. `cairn_get` and
`cairn_read` read unsigned integers as signed ones, and fail if a value does not fit.
