# The benchmark in full

[The manual](../docs/reference/bench.md) has what a user needs. These are all the details of the method, as of 0.5.0.

## The job

Each rank and each reader is a process with a client of its own.

1. The ranks write `--versions` versions. Each one's data is new, and is in memory before the clock starts.
   From the first commit on, the readers read single cells of the newest version. They choose blocks by a
   Zipf distribution with exponent 1.
2. A new job on `--restart-ranks` ranks restarts from the last version, in the buffer.
3. When the drain has finished, all other versions are read back. This is not timed.
4. The last version is evicted, and another new job restarts from the archive.
5. It is evicted again, and the readers read its cells for `--read-time`.

Bytes are compared after each step's clock has stopped. A host needs memory for its ranks' share of one
version (twice that with `--async`), plus the clients' budgets.

## Flags

| Flag | Default | Meaning |
|---|---|---|
| `--ranks N` | 8 | Writers |
| `--bytes SIZE` | 256MiB | One version, rounded down to whole elements |
| `--versions N` | 5 | |
| `--period TIME` | 0 | From one version's start to the next. A version never starts before its data is ready |
| `--data KIND` | random | See below |
| `--block-size SIZE` | mixed | Mixed sizes run from about 4 KiB to a sixteenth of a rank's share, 16 MiB at most, and include empty blocks |
| `--empty-ranks N` | 1 in 16 | Ranks with no blocks |
| `--uneven PERCENT` | 10 | How far a rank's share may be from the mean. Shares are whole blocks, and the same in every run |
| `--heavy-rank N` | 1 | Rank 0 holds N times as much as another |
| `--async` | | Use `commit_async`, and report `blocked_s`, `lost_s` and `memcpy_s` |
| `--spool DIR` | the site's | With `--async`: the [spool](../docs/guides/background.md)'s folder, or `off` |
| `--borrow` | | Use `put_borrowed` |
| `--effort` | `auto` | [How hard to compress](../docs/formats/frames.md#how-the-codec-is-chosen): `auto`, `fast` or `best` |
| `--no-compress` | | |
| `--client-memory SIZE` | 64MiB | Each client's budget |
| `--deadline TIME` | 60s | How long a rank may go without progress |
| `--wait-limit TIME` | 1h | How long to wait for room, and for the drain |
| `--timeout TIME` | 60s | How long the store or another host may stay silent, and the hosts may take to join |
| `--faults N` | 0 | See [Injecting faults](#injecting-faults) |
| `--readers N`, `--no-readers` | 2 | |
| `--read-rate N` | 200 | Reads a second for each reader, at most. A reader has one read under way at a time |
| `--read-time TIME` | 2s | The length of step 5 |
| `--restart-ranks N` | 3/4 of `--ranks` | |
| `--no-restart` | | Skip steps 2 and 4. Step 3 then reads the last version too |
| `--no-archive` | | Skip the wait for the drain, and steps 4 and 5 |
| `--no-read-back` | | Skip the reading in step 3 |
| `--run NAME` | a new one | An existing run is continued above its newest version |
| `--seed N` | random | Fixes the data |
| `--json` | | One line of JSON instead of the table |

| `--data` | Blocks |
|---|---|
| `random` | Untyped bytes that do not compress |
| `field` | 3-D boxes of doubles: smooth waves with relative noise of about 1e-5 to 1e-3 |
| A folder | Its `.npy` arrays of little-endian numbers, with their types and shapes, dealt out again and again under new keys. `--block-size` cuts larger arrays into stacks of whole planes, rows or elements |

Each copy of an array has one constant added to the low bits of all its elements, a different one for each
version. So a stale or misplaced block is noticed, while the differences between neighbours stay as they
were. Floats in blocks of 16 KiB or more are scaled by a power of two instead, and only every 4,096th gets the
constant, so the relations between their variables stay too. Any 32 KiB of them still differ, but a single cell is the same in one copy of 61
(13 for float32), and always if it is zero. Arrays much smaller than a frame (256 KiB) can meet their own copies inside one if the folder holds
less than that in all, which flatters the compression ratio.

## Figures

Times are in seconds. A figure that was not measured is `null`. A *series* has `median`, `worst` and `each`.

| Field | Meaning |
|---|---|
| `stall_s` | Series: from the first rank's `begin` to the last rank's acknowledgement, waiting for room included |
| `room_wait_s` | Series: the longest that one rank was held back for room |
| `commit_s` | Series: from the moment when the last rank's shards were durable to the last acknowledgement |
| `verdict_s` | Series: the part of that after the first acknowledgement. The nodes' [log](../docs/admin/monitoring.md) has the parts before |
| `blocked_s` | Series: from the first `begin` to the last return from `commit_async` |
| `lost_s` | Series: `blocked_s`, plus a rank's mean CPU time on the library's threads, as if no core were spare |
| `blocked_by`, `spooled_bytes` | Why some rank's puts had to wait, and what one version passed through the spools' disks |
| `memcpy_s` | Series: all ranks copy their data at once, into memory that is already mapped |
| `persist_lag_s` | Series: from the last acknowledgement until the version is persisted |
| `client_cpu_s` | Series: CPU time of all writers together |
| `restart_cpu_s` | CPU time of all ranks in the restart from the buffer |
| `client_memory_bytes` | The most that any writer's resident memory rose above what its data and keys take |
| `bytes`, `blocks`, `stored_bytes`, `compression_ratio` | Of one version. Stored bytes include the index, but no parity |
| `restart_s.buffer`, `restart_s.archive` | From the first rank's `restart` until the last has all its blocks |
| `archive_read_ratio` | Bytes that the nodes fetched during step 4, over the version's stored bytes |
| `read_s.buffered`, `.during_checkpoint`, `.evicted` | `p50`, `p99`, `worst` and `count` of cell reads: in steps 1 and 2; those of them that overlap a stall; in step 5 |
| `evicted_read_traffic` | The `requests` and `bytes` that the nodes fetched during step 5 |
| `faults` | For each: `version`, `abort_reason`, the attempt's `stall_s`, and `told_s`, from a writer's death until all others knew |
| `clock_error_s` | The most by which another host's clock can have been misjudged when it was measured |
| `checked_bytes`, `wrong_bytes` | Over all steps |

The archive figures count all of the cluster's reads, so they hold only while nothing else uses it. The
buffered reads are of the newest version; in a buffer too small for two versions, that one may be evicted.

## Several hosts

```sh
cairn bench --listen head:7100 --hosts 25 --ranks 8000 --bytes 8GB   # on head
cairn bench --join head:7100                                         # on each of the 24 others
```

The hosts may start in any order. Each takes an equal number of the ranks and readers, and needs its own
`--config` and the `--data` folder under the same path. The link is authenticated by their credential, which must be the same, and
carries only the benchmark's settings, steps and figures. Clocks need not agree: each host measures its
offset from the leading one before every timed step. If any process fails, all hosts stop with an error.

## Injecting faults

Standard error has a line when each step starts, such as `version 3 begins` and
`restart from the archive begins`. A rank's command line ends in `--worker writer-17`.

```sh
cairn bench --bytes 2GiB 2> >(while read -r line; do
  [[ $line == "version 3 begins" ]] && sleep 0.5 && kill -KILL -- -"$(cat /var/tmp/cairn/node-2.pid)"
done)
```

The store rides out a node's failure, but a killed or stalled writer aborts its version, and that ends the
benchmark. With `--faults N` it goes on up to N times: it replaces any writer that got SIGKILL during its
write, and writes an aborted version again. The series then hold only the attempts that committed. A paused
writer must be resumed or killed before the next attempt starts.
