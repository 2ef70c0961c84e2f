# Beside a dead node, `verify` exited 6 for damage that it had found

A tester (a model) found both ways.

## It waited out each unpersisted version

- **How it showed.** With five of them, `verify --timeout 60s` exited 6 after it had found damage, never came to a later run, and lost what it had printed to a pipe. In part that came from [an earlier fix](verify-of-all-stops-at-a-silent-node.md).
- **Cause.** Each waits 15 s for the silent node, and the time limit ended the process with 6 and no flush.
- **Fix.** Once one could not be checked, the other unpersisted versions come last. Each report is flushed. Damage outranks the time limit and a later outage.
- **Left.** Each still takes its 15 s, as the library's calls share no state. `--json` prints nothing if the command is cut short.
- **Test.** `test_verify_keeps_what_it_has_found_when_its_time_is_up`. Only the tester's script checked the order.

## It stopped at a rotten evicted version

- **How it showed.** It waited 60 s, exited 6 with no report, and checked no later run. The cluster was not told of the damage.
- **Cause.** The read that asks whether any good copy is left failed, as the dead node might have one, and its error replaced the finding.
- **Fix.** That read waits 15 s at most. The cluster is told, and the call fails as corrupt, saying that no other copy can be reached now.
- **Rejected.** To return a report: with `unreadable_segments` at 0 it says that all can be read, and above 0 that data is lost. Neither is known.
- **Test.** `test_verify_reports_a_rotten_evicted_version_beside_a_dead_node`.
