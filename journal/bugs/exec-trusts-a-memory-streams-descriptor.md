# Under `cairn exec`, closing a stream in memory could end a checkpoint

- **Found by** a tester (a model), by reading. It repeated once the heap held the end file's descriptor.
- **Showed** as half a checkpoint that was fit, after `fclose(open_memstream(...))` while the end file was open. A wide call on such a stream could stop the job.
- **Cause:** the hooks read `_fileno`, which glibc 2.36 does not set for such a stream.
- **Fix:** they call `fileno`, in one place.
- **Test:** `test_a_stream_is_saved_as_written[in_memory]` in test_exec_corners.py. It sets the field itself, so it does not depend on `malloc`.
