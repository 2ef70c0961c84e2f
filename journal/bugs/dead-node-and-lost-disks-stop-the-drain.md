# A version that lacked a dead node and two disks was never passed

- **Found by** a tester (a model).
- **How it showed.** No later version of its run was persisted (`dead-node-and-two-disks-stop-the-drain`).
- **Cause.** A version counted as unreadable only with two nodes down, since a read that fails with one down may have met a bad link.
- **Fix.** The drain then asks the other nodes what they hold. If all answer and have too little, the version gives way.
- **Tests.** `test_so_is_one_that_lacks_a_dead_node_and_two_disks`.
