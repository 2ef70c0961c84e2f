# A small node that is down counts as large (open)

- **Found by:** a tester (a model).
- **How it shows:** With nodes of 64, 64, 8 and 8 MiB and one small node killed, `advise` says that 30 MiB fit. They do not even while all nodes serve. The put waited for over 360 s.
- **Cause:** `Roster::capacity_of` takes every node that is down to be as large as the largest.
- **Half fixed:** It counts with the size that it last reported. `advise` is then right, but the put still waits, probably because it is held at the room of the live nodes before it has asked for more than all could give.
  A new coordinator has no report of a dead node, and a node may come back larger.
- **Test:** `tests/known_bugs/scripts/dead-small-node-counts-as-large`.
