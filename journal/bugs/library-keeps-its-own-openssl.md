# The library keeps its own OpenSSL and curl (open)

- **How it shows.** An update of the system's OpenSSL reaches a program only once the library is built again. `library-keeps-its-own-openssl`.
- **Cause.** The library has private copies with renamed symbols, since [a host's symbols spoiled parity](host-symbols-spoil-parity.md).
- **Why it stays.** The loader lets a program replace any symbol of a shared system library, also in that library's calls to itself. [Six ways to have both](../host-symbols.md#options) were judged, and none works.
  `-DCAIRN_SYSTEM_TLS=ON` makes the other choice, for whoever builds for one system. As the default it would bring back the worse bug, and a wheel cannot count on any version of the system's.
