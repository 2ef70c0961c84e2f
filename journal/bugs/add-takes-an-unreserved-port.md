# An added node took an HTTP port that nobody had reserved

- **Found by** a developer.
- **How it showed.** `cairn add` on a local cluster gave the node the default HTTP port, which may be in the next cluster's range. One of the two could then not listen.
- **Cause.** It took another node's port, but not that node's `http_port`.
- **Fix.** It takes both, unless a node on the new host has that HTTP port.
- **Test.** `test_a_new_node_has_the_http_port_that_goes_with_its_port`.
- **Cost.** None.
