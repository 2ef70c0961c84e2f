# `recover` took silence for death

- **Found by** testers (models): P13, O18, P16, G14, O14; `recover-behind-a-local-firewall`, `recover-while-nodes-reboot`, `recover-amid-secret-change`, `recover-amid-a-change-of-secret`.
- **How it showed.** A version was marked lost while three of its six nodes rebooted. A catalog that five nodes served was replaced, as a firewall or another secret made their ports refuse.
- **Cause.** Up to two silent nodes were passed over, a refused connection on the own host counted as a stop, and a node that was down when the check began counted as empty.
- **Fix.** One roll call, before the catalog is replaced and before a version is given up for want of a silent node: every node answers or is named. Versions are all judged before any is given up, and a failure says what had changed.
- **Test.** `test_no_catalog_is_replaced_until_every_silent_node_is_named`, `test_no_version_is_given_up_for_nodes_that_are_only_down`.
- **Cost.** The operator must name every dead node. The libraries' `recover` takes no names, so it is refused then.
