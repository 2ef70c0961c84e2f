# A repeated `recover` said "Nothing to recover", and one report named only 16 runs

- **Found by** a tester (a model).
- **How it showed.** The first command was interrupted while the nodes went on. `recover-names-only-16-ended-rules` is the second case.
- **Cause.** Only the command that made the catalog got the report. The lists were cut because they stayed in a record that is written with every entry.
- **Fix.** The catalog keeps the report, with the versions given up, until a command has printed it. It is then dropped, so each list may have 32 KiB.
- **Tests.** `test_a_report_that_reached_nobody_is_repeated`, `Surviving.EveryRuleThatEndsIsNamed`.
