# `put --command` stored other bytes than were meant

- **Found by** a tester (a model): F21, F25; `put-command-drops-its-input`, `put-command-stores-bashrc-output`.
- **Showed** as the compression of nothing, and as a block that began with a line from `~/.bashrc`.
- **Causes:** the command always read `/dev/null`, and the shell's start-up files shared its output.
- **Fix:** it gets a file on standard input. For a pipe it gets a descriptor that cannot be read, since launchers give every rank a pipe and a refusal would stop them all. The shell has `--norc`, and gets the output only after `BASH_ENV` has run.
- **Tests:** `test_exact_input.py`: `test_a_command_never_takes_its_input_for_empty`, `test_what_start_up_files_print_is_not_stored`.
- **Cost:** a command that reads an input which it does not need must say `</dev/null`. One that ignores a failed read still sees no input.
