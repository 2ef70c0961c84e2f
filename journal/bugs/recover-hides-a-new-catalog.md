# A recovery that had replaced the catalog said "Nothing to recover"

- **Found by** a tester (a model): `recover-hides-a-new-catalog`.
- **How it showed.** The node that ran the recovery restarted before it replied. The command exited 0, with no word of the rules and credentials that were gone.
- **Cause.** The report was only in that node's memory, and the next try found a catalog that served.
- **Fix.** The command learns the nodes' latest incarnation before its first try. After a broken try it reports a later one as a new catalog, and otherwise says that its list of lost versions may be short.
- **Test.** `test_recover_reports_a_new_catalog_though_its_node_dies`.
- **Cost.** One more call to each node.
