# SIGTERM to `put` left its `--command` running

- **Found by** a tester (a model).
- **How it showed.** `put` ended and its version was aborted, but a producer that was not writing just then ran on.
- **Cause.** `put` ended its command only when it failed by itself.
- **Tried and undone.** A handler passed SIGTERM on to the command. But Ctrl-C, a hang-up and `timeout` signal the whole group, so the command got a second signal, and died in its clean-up.
  A tester (a model) showed that in 21 of 25 tries (`ctrl-c-cuts-a-producers-clean-up`). A process cannot tell whether its group was signalled too, and any grace would still cut a longer clean-up.
- **Fix.** A second process can tell. A small shell in the same group waits for `put`'s end, and then ends the command. A signal to the group ends that guard too, so nobody gets a second one.
  It waits 1 s, since `timeout` signals its child just before the group. It also serves after SIGKILL, and when `put` fails by itself. It costs one more `bash` for each command.
- **Rejected.** Delaying `put`'s own end to look at a witness. A producer that exits 0 on the signal could have had half its output committed meanwhile.
- **Test.** `test_a_stopped_puts_producer_gets_one_signal` in tests/system/test_timeouts.py.
