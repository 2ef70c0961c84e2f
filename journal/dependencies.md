# The code against its dependencies

The tests use well-behaved dependencies on one host. To find what they cannot show, each call into a dependency was read
beside that dependency's own documents or source. Every mismatch counted as a bug.

| Part | Compared with |
|---|---|
| S3 | botocore at `0e6e2404b`: the S3 model `service-2.json`, `S3RegionRedirectorv2` in `utils.py`, `configloader.py`, `configprovider.py`, `partitions.json` and `retries/standard.py`. A running MinIO. Nothing was sent to AWS |
| libcurl | Its source at 7.88.1: `easy.c`, `sigpipe.h`, `asyn-thread.c` |
| etcd | Its source at v3.4.23, the changes to `v3_server.go` in v3.4.42, `CHANGELOG-3.4.md`, the table of known faults in `tests/robustness/README.md`, and Debian's changelog |
| OpenSSL | `SSL_key_update(3)`, `OPENSSL_init_crypto(3)`, and its issue 23566. RFC 8446's section 5.5 as s2n-tls's issue 1513 quotes it |
| Files | `statx(2)`, the text on `lookupcache` in `nfs(5)`, and excerpts of Linux's `nfs_getattr` and `nfs_neg_need_reval`. For Lustre, only excerpts: Google's page on its POSIX compliance, and a lustre-discuss thread of February 2023 on renames |
| Launchers | Hydra's `pmip_cb.c` in MPICH 4.0.2 and 4.2.0; `env.c`, `task.c` and `mpi_pmi2.c` in Slurm 22.05.8; a running Open MPI 4.1.4 |

## Mismatches

### etcd

**A linearizable read can be stale.** From 3.4.20 to 3.4.41 a member sends a slow read's request again under the same ID,
and a leader that was paused and deposed can then answer from its old state (etcd's issue 20418). `Catalog::confirm` was one such
read, and it is all that stops an old coordinator from naming an older version as the newest. etcd's own people needed a
deterministic simulator to meet this, and it was not reproduced here.

| Cure | Verdict |
|---|---|
| A newer etcd | Debian 12 has none |
| Read from two members | Two that lag, one of them removed, could still agree |
| Make the read an entry in the log: a transaction that also deletes a key that does not exist | Chosen. A deposed leader cannot commit it, and the revision stays |

| Median of 1,000 confirmations, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A read | 4.6 | 1.7 | 2.8 |
| Through the log | 3.5 | 3.5 | 6.2 |

The runs alternated, on 32 cores at a load of 100 to 470, so they show only the order of the cost. A question to the
coordinator now waits for the members' disks too. The test checks that each confirmation adds an entry.
A keeper's own look at its member is still a read. A stale one can make the member count as behind until the next look.

**Any `etcd` on the path was run.** The guard rests on `shouldWaitWALSync`, which came in 3.4.21 and 3.5.5 and is not in 3.6.0
under that name. conda-forge's 3.4.16 lacks it. A node now refuses to start a member with any release outside those two ranges.
Only 3.4.23 is tested.

**etcd does not sync its outermost folder.** `wal.Create` syncs `member/`, but nothing synced the folder that holds that, nor the
parents of a node's new folder. Both are now synced.

**The quota could be reached, and nothing cleared its alarm.** By `op-guide/maintenance.md`, compacted history is reused, so only live data
counts; past the quota etcd takes only reads and deletions until it is defragmented and disarmed. Cairn deletes no record and limits no count of
versions. With 4 KiB of attributes each, two million fill 8 GiB.

| Cure | Verdict |
|---|---|
| Defragment and disarm | Frees nothing, as the records are live |
| Forget old aborted and pruned attempts | They answer `outcome` and keep old attempts out. Not built |
| No quota, which a negative one means in `quota.go` | Chosen. A slow failover is better than no more writes |

A nearer limit was Cairn's own. A claim read 10,000 keys in one request, with 6.5 s for it, and that number dated from before a key held 64
records. Pages are now sized by their bytes. A claim of 844 MB took 30.4 s before and 8.3 s after, in one run each on a busy machine. Nothing was
tried near 8 GiB.

### S3 and libcurl

| The dependency | Cairn did | Now |
|---|---|---|
| A bucket in another region answers 301 or 400 and names its region. AWS's tools follow | Refused, so with no region set only buckets in `us-east-1` worked | Signs for that region from then on. It never takes a host from a reply |
| Temporary keys expire for all requests in flight at once | The first to fail read the new keys. The others saw no change, and were refused | Compares with the keys that the request itself used |
| `TokenRefreshRequired` is a 400 | Did not read the keys again | Does |
| A bucket with an Object Lock retention period demands a checksum and its kind | Sent none with log entries, and no kind with packs | Sends both |
| `InvalidRequest` has many causes | Gave up the CRC32C for good on any | Only if the upload then works without it |
| The profile's files are read by Python's `configparser` and `shlex` | Missed upper-case keys, `key: value`, quoted names and `AWS_DEFAULT_PROFILE` | Reads them |
| `eusc-` regions are under `amazonaws.eu` | Used `amazonaws.com` | Fixed |
| A delete in a versioned bucket only hides the object | The manual did not say that a prune then frees nothing | It says so. Deleting old versions would defeat the owner's choice |
| Removing a transfer waits for its name lookup, unless `CURLOPT_QUICK_EXIT` is set | A silent name server overran the archive's patience, and one dead member's lookup held up the whole catalog | Sets it |
| `curl_easy_reset` clears `CURLOPT_NOSIGNAL`, and freeing such a handle ignores SIGPIPE for a moment | Changed the application's signal action | Sets it again |

The object service was milder than S3: it took any region, and any upload with or without a checksum. It has three new faults for that.

### OpenSSL

| The dependency | Cairn did | Now |
|---|---|---|
| It frees itself at exit | A probe that called `exit` while connecting to itself crashed in 61 of 100 runs. A client alone died too | `OPENSSL_INIT_NO_ATEXIT`, when the library is loaded |
| One AES-GCM key may seal 2^24.5 records, and OpenSSL never replaces it | Passed that after 390 GB on a connection | A key update every 65,536 records |
| A failure is read from the thread's list of errors | Emptied the list only during the handshake, so a stale entry ended a good connection | Empties it at each call |

### NFS

A client remembers that a name is absent until its folder's attributes expire. The manual asked for `lookupcache=positive`; without
it, a reader could take an older entry for the end of the archive's log, and a waiting rank of `cairn restore` could miss the end or a failure.
Both now call `statx` with `AT_STATX_FORCE_SYNC` on the folders first. The tests stand in for that call, since this machine's kernel has no NFS.

### MPI

An intercommunicator has a rank 0 in each group, and its broadcast needs `MPI_ROOT`. The broadcast of the job's token hung when tried
through mpi4py. The C, Fortran and Python functions now refuse one.

With `-pmi-port`, Hydra sets only `PMI_ID`, and no count. Each process counted as a lone writer, so the first could commit its part as the whole
version. The commands now ask for `--ranks`.

## What matched

| Part | Checked |
|---|---|
| S3 | Short pages and invalid XML in a 200; 409 and 412 for conditional writes; the codes that may be retried; 403 in place of 404 without `s3:ListBucket`; a pack is one request |
| etcd's limits | 101 operations of 128. A transaction's 9 MiB is under the 10 MiB that the log can read back. The gateway takes replies of 2 GiB |
| etcd's history | No lease, watch, read at a revision or defragmentation is used, which rules out most known faults. A revision can fall after a crash only if it held nothing but deletions, and every write puts `head` |
| etcd's learners | 3.4.23 may promote one that never started. A keeper promotes only one that has caught up |
| etcd's `raft_term` | It is the term of the last applied entry, not the current one. The guard still holds, because a member serves only after applying an entry that it proposed since its start |
| The buffer | It uses neither io_uring nor `fallocate`. Direct I/O is aligned to 4 KiB, short transfers continue, a failed sync is never retried, and a new or renamed file's folder is synced before an acknowledgement |
| A directory archive | Data is synced before it is named. A `link` whose reply NFS lost is read back |
| Lustre | An archive or a restore uses no file lock, and renames only inside its own tree |
| Slurm | Rank, count and job are global in a heterogeneous step. `SLURM_STEP_NUM_TASKS` is right under `--preserve-env` |
| Hydra | It sets `PMI_RANK`, `PMI_SIZE` and `MPI_LOCALRANKID` but no job ID, so asking for `--job` is right |

Wrong guesses: that etcd would refuse to run on arm64 without `ETCD_UNSUPPORTED_ARCH` (Debian patches that out), and that a page of 10,000
records could pass gRPC's usual 4 MiB.

## Still open

- If the application used OpenSSL before it loaded Cairn, as a Python program may, OpenSSL still frees itself at exit.
- A clock that is 15 minutes off is refused by S3, with that reason. Cairn does not correct for it.
- The catalog never forgets an attempt, so a failover gets slower over a cluster's life.
- Nothing ran on Lustre or NFS. Where a subfolder of a restore's target has another project quota, a rename into it gets `EXDEV`, and the restore
  fails with that message.

## libstdc++: compiling a regular expression is not thread-safe

ThreadSanitizer failed one run of CI, in one node of one system test, under `std::regex`'s constructor in `members_of`. The code looked safe: both of
the catalog's expressions were function-local statics. But each has its own guard, so two threads can compile them at once. The log kept only one side
of the race; the other can only have been the check of etcd's version, as a node compiled no third expression.
A program of three lines, in which two threads compile those two expressions, gave a report in each of three runs, at a global inside libstdc++.

A suppression would have hidden it, as would compiling both before any thread starts. Neither text needs an expression, so both are now read with `sscanf`.
The library has one expression left, for a message about bad TOML, and compiles it once.

## The code that 0.5.0 added

A tester (a model) that wrote none of it read it in the same way, and ran each doubt about `cairn exec` with and without Cairn.

| Part | Compared with |
|---|---|
| The C library | glibc's `iofopncook.c` and `pthread_detach.c`, and a running 2.36: 80 random series of 100 stdio calls in each of five modes |
| MPI | The headers of MPICH 4.0.2 and Open MPI 4.1, mpi4py at `0cab1e7d`, and runs on OMPIO and both ROMIOs |
| FUSE | `fuse_lowlevel.h` of 3.14, and a running kernel |
| S3 | The text on `DeleteObjects` in AWS's SDKs. Nothing was sent to AWS |
| intel-ipsec-mb 1.3, ISA-L | Runs with each buffer against an unmapped page, as no sanitizer sees their assembly |
| Device arrays | Excerpts of the CUDA Array Interface 3 and of CuPy's pull request 4357, and PyTorch's `__cuda_array_interface__`. No GPU was used |
| The spool, the host's sockets, the TLS handshake | `open(2)` on direct I/O. Otherwise only Cairn's side was read |

### Fixed

| The dependency | What happened | Now |
|---|---|---|
| `pthread_detach` reads a thread that may have gone | [A crash](bugs/a-writer-crashed-once.md) | The thread waits for it |
| A stream from `fopencookie` does not advance its note of the position as it writes | **Wrong bytes were committed.** In mode `w+`, a write between a seek back and an `fseek(SEEK_CUR)` was not counted, as when a header's fields are filled in. 26 of 160 files differed | Each write voids that note |
| `fopencookie` sees a plus only in second place, or after `b` | A stream of mode `wt+` could not read, nor one of `rt+` write | It gets a plain mode |
| `exit` seeks back over a stream's unread buffer | A program that left a partly read checkpoint open exited with 4 | That seek does nothing |
| Such a stream has no room for wide characters | A fortified `fgetws` and `ungetwc` crashed | Refused like the other wide calls, as are the `_unlocked` forms |
| MPI 4 has a second form of each call with a count, such as `MPI_File_write_at_all_c`. Today's mpi4py always prefers it | **Wrong bytes were committed:** that write waited for no rank, so a slow one took another's bytes for the file's old size. `MPI_Allreduce_c` was no meeting | They have hooks |
| With `MPI_THREAD_SERIALIZED`, any thread may make a collective call, as under `omp single` | Some ranks held a meeting and others did not, so the job hung | At that level every thread holds meetings |
| A consumer must wait for the array's `stream` | Only the streams of the memory's own device were awaited | That one too, unless it is a default stream |
| PyTorch's interface leaves out a tensor's flags for conjugation and negation | `x.conj()` would be saved as `x` | Refused |

The first plan for the `_c` forms was to pass them on like any other. But mpi4py's portable builds test whether such a name exists, so a hook alone would have
broken them on Open MPI 4, which has none. There the hook calls the form with ints.

### Matched

| Part | Checked |
|---|---|
| MPI-IO | The same bytes as a plain run for nonblocking and split collectives, shared pointers, `external32`, preallocation, and the modes `APPEND`, `EXCL`, `SEQUENTIAL` and `DELETE_ON_CLOSE`; a close from an attribute's callback in `MPI_Finalize`. One of these 21 runs failed without Cairn too, and was left out |
| stdio | Modes `w`, `a` and `a+`, with no buffer, a small one and the usual one |
| FUSE | Counts of lookups, also when a reply fails; a read is short only at the end; a listing goes on by name |
| S3 | A batch has 250 keys of the 1,000 allowed, and only those under `Deleted` count, so an error inside a 200 is harmless. A range's place is taken from `Content-Range`. There are no multipart uploads |
| AES-GCM with VAES, CRC32C | No access beyond either end, at 5,000 lengths up to a record's |

Wrong guess: that the mount's `EINTR` would become SIGBUS in a program that waits for a mapped page. With `MADV_RANDOM`, paused nodes and a signal every 100 ms for
over 10 s, the program waited and got the right byte. Only Linux 7.3 was tried.

### Left open

- With `MPI_THREAD_MULTIPLE`, a job still hangs if only some ranks make a barrier in the thread that called `MPI_Init`.
- `MPI_Alltoallw_c`, the nonblocking and neighbour `_c` forms with arrays of counts, `MPI_Isendrecv` and `MPI_Pready` have no hook. They do not tell other ranks how far a file has been written. The rare calls that have a hook tell it only while there are writes to post.
- AWS's text demands `Content-MD5` for a batch of deletions, and Cairn sends a CRC32C. A server that insists gets a request for each key, which is only slower.
- `open(2)` warns against a fork during direct I/O. The spool's checksums would then fail the version. This was not staged.
- A spool needs `O_TMPFILE` and `fallocate` of its file system.

### A second reading of `cairn exec`

Another tester (a model) checked those fixes, and took up what they had left.

| Problem | Evidence | Now |
|---|---|---|
| `MPI_Gatherv_c` and its like had no hook | **Wrong bytes were committed** under MPICH: after such a call, a rank took an old size for the file's end | The five common blocking calls and those that make windows have hooks. Under an older MPI the arrays are copied to ints. A refusal there would break mpi4py's portable builds |
| Calls on other files were unsafe in a signal handler | A handler reached `malloc` | Paths are resolved in 4 KiB of stack, and matched in the C locale, as `fnmatch` may allocate in others. No `std::function` holds a large lambda. Symbols are looked up at load |
| The stand-in for a `_c` form took a negative count, which a call may ignore, for a huge one | Reading | Counts are signed |

A cheap test of each part of a path, in front of the old code, would not have done: `--match 'out/*'` ends in a part that fits every name.

The nonblocking forms were left, as their copies would have to live until the request completes. So was the hang with `MPI_THREAD_MULTIPLE`. A rank cannot know in which thread
another makes the call. If every thread held meetings, two could start them in different orders on two ranks, and a refusal would stop programs that work.
