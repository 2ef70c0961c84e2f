# A base that was still draining hid a known loss

- **Found by** a tester (a model): B1, MA2, EV8, RU4, `commit-ignores-a-lost-grandparent` and `save-borrows-known-rot-through-a-draining-base`.
- **How it showed.** Version 1 was listed as lost, and version 2 was draining. Version 3, on 2, was acknowledged and could not be read, even when `save` had the good bytes.
- **Cause.** A commit asked only its own base's record for a loss. Its search went by sizes, and what it had found at the opening counted until the end.
  The cluster also dropped `verify`'s request to look at a version that was not yet persisted.
- **Fix.** A loss in any record of the run counts for all who borrow from its writers. A new one has the search repeated, the search reads the packs of writers that were found with wrong bytes,
  and `save` and `reuse` borrow nothing from them. A request about a draining version goes to its nearest persisted base.
- **Rejected.** The tester proposed to call such a lender lacking. That would for ever abort versions which inherit only the sound packs of an evicted one.
- **Cost.** While a version with wrong bytes is listed, a commit waits for a read of what it inherits from that writer and only the archive has.
- **Test.** In `test_loans.py`, the two with a base that drains. `test_the_sound_part_of_a_damaged_version_can_still_be_inherited` guards against the rejected fix.
