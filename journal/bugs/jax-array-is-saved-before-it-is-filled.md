# A JAX array could be saved before it was filled

- **Found by:** a tester (a model), by reading XLA. It was shown only with a stand-in, not with JAX or a GPU.
- **Cause:** A put waited for the device's streams. JAX returns an array before it has given its work to one.
- **Fix:** An array that has `block_until_ready` gets that call first.
- **Test:** `test_a_put_comes_after_work_that_no_stream_has_yet`.
