# `--keep-within 1M` kept one minute

- **Found by** a tester (a model): MA18, `keep-within-reads-months-as-minutes`.
- **How it showed.** The prune deleted all that was over a minute old, and never said how it had read the time.
- **Cause.** Durations ignore case, and `m` is a minute. In systemd `M` is a month, and in the same flag of restic and borg `m` is.
- **Fix.** An age goes through `parse_age`, which refuses a number with no unit, and `m` unless it follows hours. `prune` prints a rule that has an age, and rules print minutes as `min`.
  Other durations are as they were: a timeout that is misread deletes nothing.
- **Test.** `Units.AnAgeNeedsAUnitThatIsBeyondDoubt`, and two cases of `test_bad_arguments`.
- **Cost.** A script with `--keep-within 90m` exits 2 until it says `90min`.
