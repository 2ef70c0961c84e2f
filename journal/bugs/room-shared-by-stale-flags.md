# A node's return aborted a version beside a small node

- **Found by:** a tester (a model), as `returning-node-aborts-beside-a-small-one`.
- **How it showed:** With three large nodes and a small one, the later of two open versions was aborted for room at the instant that a large node came back.
- **Cause:** Which nodes are avoided was worked out at the end of a step. In the step of the return no node was away, and the room was still that of four small nodes.
- **Fix:** It is also worked out before room is shared.
- **Test:** `test_the_return_of_a_large_node_aborts_no_version`.
- **Cost:** One more pass over the nodes in each step.
