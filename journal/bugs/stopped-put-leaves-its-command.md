# SIGTERM to `put` left its `--command` running

- **Found by** a tester (a model).
- **How it showed.** `put` ended and its version was aborted, but a producer that was not writing just then ran on.
- **Cause.** `put` ended its command only when it failed by itself.
- **Tried and undone.** A handler passed SIGTERM on to the command. But Ctrl-C, a hang-up and `timeout` signal the whole group, so the command got a second signal, and died in its clean-up.
  A tester (a model) showed that in 21 of 25 tries (`ctrl-c-cuts-a-producers-clean-up`). A process cannot tell whether its group was signalled too, and any grace would still cut a longer clean-up.
- **Open,** as the lesser harm: nothing is committed, and the command ends by SIGPIPE at its next write. The script is `stopped-put-leaves-its-command`.
