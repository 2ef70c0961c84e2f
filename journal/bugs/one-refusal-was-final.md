# One node with another secret failed its share of all calls

- **Found by** a tester (a model): G2, O10; `one-node-with-old-secret`, `retired-host-joins-another-cluster`.
- **Showed** as exit 7 from one command in six, from most jobs, and from `status`.
- **Cause:** the first refusal of a handshake was raised.
- **Fix:** `Links` counts that node as down, until all have been tried, most have refused and none has accepted.
- **Test:** `test_whose.py::test_a_stranger_on_a_port_counts_as_down`.
- **Cost:** a client with a wrong secret greets every node once, and waits for its timeout if most are down.
