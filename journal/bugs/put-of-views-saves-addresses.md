# A put of views saved their addresses

- **Found by:** a tester (a model), by reading.
- **How it showed:** A `vector<string_view>` was committed as pointers and lengths.
- **Cause:** Such elements are trivially copyable, which was the only demand.
- **Fix:** Elements whose data lie outside them are refused, as `get` tells them, and pointers do not compile.
- **Test:** `Api.APutNeverSavesTheAddressesOfViews`.
- **Cost:** None. A struct that holds a pointer is still the caller's word.

**Nested views** were found later by a tester (a model): `nested-views-pass-as-data`. `get` into an array of spans overwrote the spans, and `put(key, &vector, size)` saved
addresses as f64. The templates looked only one level down, and pointers were not looked at. Now `Pointer`, which every call passes through, does not compile for a type that
holds addresses at any depth. An optional has no type, so it goes only with blocks of bytes. The tests are in `tests/installed/cpp.sh`, and `Api.AnOptionalIsNotTakenForNumbers`.

The first try knew views by the names of their members. Another tester (a model) showed that it refused plain structs, and read nothing into a string with its characters within
(`inline-string-reads-nothing`). So only pointers, the standard views, and containers and smart pointers with a destructor count. (To go by allocators let `valarray` through: `owners-of-memory-pass-as-data`.) Another library's view inside a container is taken at its word.
