# A put of views saved their addresses

- **Found by:** a tester (a model), by reading.
- **How it showed:** A `vector<string_view>` was committed as pointers and lengths.
- **Cause:** Such elements are trivially copyable, which was the only demand.
- **Fix:** Elements whose data lie outside them are refused, as `get` tells them, and pointers do not compile.
- **Test:** `Api.APutNeverSavesTheAddressesOfViews`.
- **Cost:** None. A struct that holds a pointer is still the caller's word.
