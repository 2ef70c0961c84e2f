# Numbers were read as another type with no error

- **Found by** a tester (a model): `doubles-read-as-floats`.
- **Showed** as 0, 1.9375, 0, 1.9375 for doubles of 1.5.
- **Cause:** `ReadRequest`, a put with no layout and all of C lost the pointer's type in a `void*`.
- **Fix:** the type travels with the address, in `Pointer` and in macros for C, and is compared with what is stored.
- **Test:** `Api.EveryCallSeesTheTypeOfItsMemory`, `Api.EveryPutRecordsTheTypeOfItsNumbers`, `tests/installed/c/types.c`.
- **Cost:** `cairn_get_many` refuses blocks of numbers, so C programs must call `cairn_get_many_as`.
- **Design, and what was rejected:** [typed-reads.md](../typed-reads.md).
