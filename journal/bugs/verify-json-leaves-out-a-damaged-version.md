# `verify`'s report leaves out a damaged version while a node is down

- **Found by** a tester (a model).
- **How it shows.** With a node down, `verify --json` exited 1 for a rotten evicted version, but listed only the sound ones.
- **Cause.** The report counts unreadable segments, which is unknown while a node is silent. So the client throws, and nothing is shown.
- **Fix.** The error carries the counts so far, and the list has every version, with `incomplete` where the check did not end. The library still throws: a report with an "unknown" count would pass for a harmless one in programs that do not know the field.
- **Test.** `test_the_report_has_a_damaged_version_whose_other_copies_are_out_of_reach`.
