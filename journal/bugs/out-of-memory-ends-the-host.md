# The library ended a program that was short of address space

- **Found by:** a tester (a model), as L17.
- **How it showed:** With 9 or 10 MiB to spare, a read ended in `std::terminate`.
- **Cause:** glibc could not reserve a heap for the network thread, so even its small allocations failed, inside callbacks.
- **Fix:** A network thread claims its heap before `connect` returns, and `connect` fails if there is no room for that.
  Buffers and threads' stacks leave a margin of 16 MiB.
- **Test:** `test_a_program_short_of_address_space_gets_an_error`, which also uses up the space after connecting.
- **Cost:** A program needs 144 MiB to spare when it connects.
- **Tried:** The margin alone. A program that took the rest itself after connecting was still ended.
- **Left:** A program that sets `MALLOC_ARENA_MAX` makes the thread share a heap, and the margin is then all that it has.
