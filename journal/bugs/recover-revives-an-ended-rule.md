# `recover` brought back a rule that had been ended

- **Found by** a tester (a model): `recover-revives-an-ended-rule`.
- **How it showed.** After a recovery from the copy of a node that had lost its seat, a rule that the user had ended pruned new versions.
- **Cause.** Records that were seen to be behind kept their rules, which spared only the versions that existed.
- **Fix.** Their rules end, as their credentials do, and `recover` names the runs.
- **Test.** `Surviving.ANoteOfACommitThatTheyLackEndsTheirCredentialsAndRules`, `Surviving.SoDoesANoteOfALaterStamp`.
- **Cost.** After such a recovery, rules must be set again.
