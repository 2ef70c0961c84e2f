# A test of the drain counted lookups that grow with time

- **Found by** CI at a load of 250: `test_only_a_later_try_looks_for_packs_and_it_skips_those_that_are_there` saw 13 lookups for 5 packs, and allowed 12.
- **Wrong guess.** The new bulletin was suspected. But 0.5.0 and the new code made the same numbers, second by second: 11 at 5 packs, and one more every few seconds.
- **Cause.** The fault was in the test. It allowed seven lookups for all that the nodes do beside the drain, however long the step took.
- **Fix.** The object service counts the lookups of packs apart, and the test allows exactly one for each stored pack, with no margin.
