# A script's start-up output was stored

- **Found by:** a tester (a model), as `script-stores-its-start-up-output`.
- **How it showed:** `put --command` of a bash script stored "modules loaded" before the data.
- **Cause:** Only `put`'s own shell ran `BASH_ENV` with its output aside. A script's shell ran it again.
- **Fix:** `BASH_ENV` becomes a command substitution, which bash expands. It writes a file that removes itself and runs the user's with its output on standard error, so every shell below `put` does that, on any host.
- **Test:** `test_exact_input.py::test_what_a_script_s_start_up_file_prints_is_not_stored`.
- **Cost:** With `BASH_ENV` set, each shell needs a writable `/tmp`, and the version aborts without one.
- **Rejected:** Unsetting the variable, as scripts would lack its arrays and options. A file in `/proc`, which means something else on another host.
- **Later:** A tester (a model) found that this fix skipped a file named with `~`, and failed under `noclobber`. The same test now has both.
