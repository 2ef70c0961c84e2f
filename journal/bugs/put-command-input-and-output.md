# `put --command` stored other bytes than were meant

- **Found by** a tester (a model): F21, F25; `put-command-drops-its-input`, `put-command-stores-bashrc-output`.
- **Showed** as the compression of nothing, and as a block that began with a line from `~/.bashrc`.
- **Causes:** the command always read `/dev/null`, and the shell's start-up files shared its output.
- **Fix:** it gets a file on standard input. For a pipe it gets one byte, and the version is aborted if that is read; launchers give every rank a pipe, so a refusal would stop them all. The shell has `--norc`, and runs `BASH_ENV` with its output on standard error.
- **Tried first:** an unreadable input, which `/dev/stdin` and `while read` got past, and parking the output on descriptor 3, which a start-up file could take. A tester (a model) showed both (`command-takes-a-pipe-for-empty`, `command-output-goes-to-a-start-up-file`).
- **Tests:** `test_exact_input.py`: `test_a_command_never_takes_its_input_for_empty`, `test_what_start_up_files_print_is_not_stored`.
- **Cost:** a command that reads an input which it does not need must say `</dev/null`.
