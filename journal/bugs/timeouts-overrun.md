# `save` and `persist` outlasted their timeouts

- **Found by:** a tester (a model), as `timeouts-overrun`.
- **How it showed:** `save --timeout 10s` read a slow base for longer, and `persist` took up to twice its timeout.
- **Cause:** A writer's clock started after the base was read and the folder scanned. The last request of `persist` got a whole timeout of its own.
- **Fix:** One timer runs from the start of `put`, `save` and `persist`.
- **Test:** `test_timeouts.py`: `test_the_timeout_of_a_save_covers_its_base`, `test_the_timeout_of_persist_covers_a_late_stall`.
- **Cost:** The scan now counts towards `--timeout`, as the manual says.
