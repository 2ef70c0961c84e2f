# Python's help said that `keep_every` counts IDs

- **Found by** a tester (a model): `retention-help-says-ids`.
- **How it showed.** Whoever followed the help of `Retention` pruned versions that they meant to keep.
- **Cause.** That line was missed when the rule came to count steps.
- **Fix.** It now says what the other languages' do. No code changed, so there is no new test and no cost.
