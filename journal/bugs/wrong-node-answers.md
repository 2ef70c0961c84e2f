# A client took any node that answered for the one it meant

- **Found by** a tester (a model): G5, O5, O15; `client-file-lacks-a-node`, `client-lists-nodes-in-another-order`, `old-client-reaches-twin-cluster`.
- **Showed** as whole versions called lost, and as "no such run" from another cluster with the same secret.
- **Cause:** the handshake proved only the secret.
- **Fix:** the hello has the node's number and a digest of the list of nodes. See [the design](../whose-it-is.md), which also says what it cannot tell.
- **Tests:** `NodeName`; `test_whose.py`: `test_a_client_whose_list_is_out_of_order_is_told_so`, `test_a_stranger_on_a_port_counts_as_down`.
- **Cost:** a field in the hello. A file that gives other names to half of the hosts or more, but not to all, needs most of its nodes to answer.
- **Tried first:** the node judged alone. A tester (a model) showed that this refused right files, and hosts that had returned under new numbers (`right-client-files-are-refused`; `test_an_old_client_finds_a_host_under_its_new_number`, `test_a_client_may_know_the_hosts_by_other_names`).
