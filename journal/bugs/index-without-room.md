# An inherited index was given no room

- **Found by:** a tester (a model), as C18 and G16 (`index-finds-no-room`, `index-is-given-no-room`).
- **How it showed:** A small version on a large base filled the nodes with failed builds, and was aborted at its
  deadline whatever `when_full` said.
- **Cause:** Ranks ask for the room of their own keys, but every version stores a whole index.
- **Fix:** A record has its index's footprint. An heir takes that much room before its build, and waits or is refused
  like any other version. After a build that found the nodes full, the next waits until all has drained.
- **Test:** `tests/system/test_index_room.py`.
- **Cost:** A field at the end of a record's totals. A base from an earlier release lacks it, so its heir's first build
  may still fail before it waits.
- **Later:** The test failed once under load. The coordinator had granted the room, a node then turned the index away, and that
  refusal did not name unpersisted data as the cause, as the coordinator's own does. Both now say so.
