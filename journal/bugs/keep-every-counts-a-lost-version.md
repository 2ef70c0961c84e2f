# `--keep-every` kept a lost version in place of a sound one

- **Found by** a tester (a model): EV10, `keep-every-counts-a-lost-version`.
- **How it showed.** A step had been saved twice, and the later version was `lost`. The prune deleted the earlier.
- **Cause.** `multiples` asked only whether the later one was fit, unlike `keep_last`.
- **Fix.** One with a recorded loss takes no other's place.
- **Test.** `test_a_lost_version_takes_the_place_of_none_with_its_step`.
