# A coordinator that nobody could connect to kept its term

- **Found by:** a tester (a model), as N1 and N2 (`coordinator-behind-a-firewall`, `firewalled-node-wins-cold-start`).
- **How it showed:** With its port closed to the others, nothing was answered for as long as that lasted. After a power
  cut such a node always won the election.
- **Cause:** The catalog's leader dials its members, but the nodes must dial the coordinator. Nothing ended a term for
  that.
- **Fix:** A coordinator resigns when fewer than three nodes have reported to it for 4 s of its own running time. It
  then does not stand until another node has called it, or for a minute, so that a cluster cannot run out of candidates.
- **Test:** tests/system/test_firewall.py.
- **Cost:** Such a fault stops the store for about 5 s. The rule lives in the hosts of the state machines, so the
  simulators do not cover it.
