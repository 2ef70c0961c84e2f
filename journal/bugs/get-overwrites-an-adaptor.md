# A C++ `get` overwrote a range adaptor, and not its elements

- **Found by** a tester (a model): `get-overwrites-a-range-view`, and after the first fix `get-overwrites-a-subrange`.
- **How it showed.** A `get` into `span | views::reverse` returned with the numbers unchanged, and the block's bytes in the view's pointer.
- **Cause.** A view was known only by `data()` or `element_type`. Anything else that is trivially copyable passed for a plain struct.
- **Fix.** Adaptors with no `data()`, subranges and iterators do not compile there.
- **Test.** tests/installed/cpp.sh.
- **Cost.** None.
- **What is left.** C++ cannot look into a struct, so one that holds a pointer and has none of those signs is taken at its word.
