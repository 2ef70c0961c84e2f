# A restart under `cairn exec` mixed up files on two file systems

**Superseded** in release 0.7.0 where it guesses a checkpoint's end, or calls a bug open: `exec` now [commits only on proof](../exec-proofs.md).

- **Found by** a tester (a model), by reading. It repeated on two new tmpfs mounts.
- **Showed** as the bytes of `b/chk` in a read of `a/chk`. The job stopped only at its next commit or its end.
- **Cause:** a stub is known by its inode's number alone.
- **Fix:** rank 0 makes a restart's stub again until its number is new.
- **Rejected:** adding the device's number, which differs from host to host.
- **Test:** `test_a_restart_tells_files_on_two_file_systems_apart` in test_exec_rules.py.
- **Open:** a stub that the program makes can still get another's number (`exec-stops-at-one-inode-on-two-file-systems`). The census sees that, and stops the job before it saves. By the code, a read of the older file can be wrong until then. The cure is a name for each file system that all hosts agree on, and that needs tests on separate hosts.
