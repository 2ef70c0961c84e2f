# A new coordinator let nodes retire while an older archive was away

- **Found by** a developer (a model), on reading [the first fix](retire-beside-an-older-archive.md).
- **How it showed.** The cluster had found its archive to be a backup. That was unmounted, and the coordinator died. `retire` then freed three nodes, and a version that the backup lacked was lost.
- **Cause.** Only the coordinator's memory had the finding. The next one saw a plain outage, in which nodes may retire.
- **Fix.** The catalog keeps it until a coordinator has read or appended to the log without fault.
- **Test.** `test_no_node_retires_after_a_failover_while_it_is_away` in `test_older_archive.py`.
- **Cost.** One more field in `ClusterRecord`, `archive_behind`, and a write each time that it changes.
