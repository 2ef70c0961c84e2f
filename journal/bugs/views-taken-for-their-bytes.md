# A view was taken for its own bytes, or for dense memory

- **Found by:** a tester (a model), as L9 and L19 (`get-into-a-span`, `put-of-a-strided-view`).
- **How it showed:** `get` into a span overwrote the span's pointer and size. `put` of a row of an Eigen matrix saved
  other elements.
- **Cause:** The templates took any trivially copyable type for a plain struct, and anything with `data()` and `size()`
  for dense.
- **Fix:** `get` fills the elements of a type whose `data()` lies outside it. Both calls refuse a view whose strides or
  iterators show gaps. A type with an `element_type` and no `data()` does not compile.
- **Test:** `AViewWithGapsIsNotTakenForItsFirstElements` and `AReadIntoASpanFillsItsElements` in
  tests/system/api/memory_test.cpp.
- **Cost:** None. A type that shows neither strides nor iterators is still taken at its word, as nothing else can be
  known of it.
