# A read gives the right values or fails

## The problem

Sixty-four doubles of 1.5, read into `float u[64]`, gave 0, 1.9375, 0, 1.9375 and no error. Release 0.3.0 had added a check to
`put` and `get`, as overloads for typed pointers. Every other way in still went through a `void*`: `ReadRequest`, a `put` with no
layout, and all of C. A search for `void*` in the headers found more of the kind:

| Path | What was lost |
|---|---|
| `Source`, `Target`, `BlockRequest`, `cells_within` | `{floats, Type::f64}` was believed, and overran the memory |
| A `put` of a vector of complex numbers, arrays or enums | It was stored as bytes |
| `long double`, and Fortran's wider kinds | They counted as raw memory |
| A size that ends inside an element | Half a number was read |
| Fortran's `cairn_read` of an unsigned array | Large values came back negative, though `cairn_get` refused them |

## The rule

The type travels with the address. `Pointer<void>` takes the place of `void*` wherever the C++ interface takes the caller's numbers,
and `client/read/expectation` compares it with what is stated and stored. That removed the overloads. It converts both ways, so requests
are still aggregates and `request.into = u` is checked too.

| Option | Against it |
|---|---|
| A constructor template for each request | Ends designated initialisers, and misses assignment |
| Convert the values | Loses digits in silence, and hides that two builds disagree |
| Refuse blocks of bytes for numbers | Saved files, and all that earlier releases stored with no layout, could not be read |

C has no overloads, so `cairn_put`, `cairn_put_borrowed` and `cairn_get` are macros over `_Generic`, which gcc and clang accept in
C99 as an extension. `_Generic` cannot match an array of arrays of any size, so the macro peels one dimension at a time. Nested
expressions would repeat the argument three times for each dimension; declarations in an unevaluated statement expression do not.

Nothing in C sees the pointer in `{key, 0, u, sizeof u}`. For `cairn_get_many` we weighed three ways:

| Option | Outcome |
|---|---|
| Demand that it reads whole blocks | Catches floats for doubles, but not integers for reals of one width |
| Add a type to the struct | Programs that fill requests member by member would leave it unset, and the layout is promised |
| Refuse blocks of numbers, and add `cairn_get_many_as` | Chosen. It costs such programs one line, and the error names it |

## Gaps

`Array::read` returned the uncovered parts, and a caller who did not look kept old values in them. `[[nodiscard]]` is only a warning,
and NaN does not exist for integers. So `read` returns nothing and throws, as C and Fortran did already. A program that looked at the
result no longer compiles, and takes `read_with_gaps`. Python asks for `allow_gaps` only with an `out`.

## What stays the caller's word

Memory of `void`, single bytes or structs; the type that a C struct states; and the meaning of a block of bytes. Numbers wider than 64
bits [have stored types of their own](bugs/wide-numbers-read-as-others.md).
