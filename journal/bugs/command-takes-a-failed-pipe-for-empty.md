# A command took the pipe of a producer that had failed for an empty input

- **Found by** a tester (a model): `command-takes-a-failed-pipe-for-empty`.
- **Showed** as a committed compression of nothing. Also, `set +e +o pipefail` in the `BASH_ENV` file hid a command's failure.
- **Causes:** a closed pipe with no data counted as surely empty. The shell's options were set only before that file ran.
- **Fix:** every pipe gets the byte that shows a read, and the options are set again after that file.
- **Tests:** `test_exact_input.py`: `test_a_pipe_whose_producer_has_failed_is_not_empty`, `test_a_start_up_file_hides_no_failure`.
- **Cost:** a command that reads an input which it does not need must say `</dev/null` also where a launcher gives it a closed pipe.
