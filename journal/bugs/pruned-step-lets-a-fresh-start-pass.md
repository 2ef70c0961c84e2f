# A pruned step let a fresh start pass

- **Found by** a tester (a model): `pruned-step-lets-a-fresh-start-pass`.
- **How it showed.** `--keep-last 2` pruned step 300 in favour of its two notes. A job that started afresh by mistake then saved steps 10 and 20 under its own IDs, and the rule pruned all of the real state.
- **Cause.** The run's last step was sought among readable versions only. [An earlier fix](note-on-an-old-step.md) looked through pruned bases, but only for a `put` with no step.
- **Fix.** The last step is also that of the restart point's pruned base, if that is fit, on the line and newer. All checks then judge as they did before the prune.
- **Rejected.** Taking the base's step always. After a note on an abandoned version, that would refuse the job that continues the line.
- **Test.** `test_a_note_has_the_step_of_its_pruned_base`.
