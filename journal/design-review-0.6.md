# Design review of 0.6.0

A reviewer (a model) wrote this. Its names of files and lines are those of that release.

I would live in the put, the restart meeting and the coordinator's state machine, but not yet in the drain or a node's start. Line savings and future timings are estimates.

## 1. CI

The release build's system tests take 12,068 worker-seconds: 20 minutes on CI's ten workers. With both sanitizers they need about 39,000 core-seconds; 32 cores give 38,400 in 20 minutes. **Rescheduling one machine cannot suffice.**

1. Use four machines: release, ASan and TSan with 20 workers each, and one for lint and known bugs. Expect 16 minutes.
2. Remember passes by a hash of binaries and test inputs, as `tidy.py` does. Add ccache.
3. Lint first: five of ten failed runs in `journal/ci.md` had lint findings.
4. Make `veto_wait` and `catalog_wait` settings; race tests keep the defaults. The 191 tests that call `recover` take a third of the time.

Do not retry chance failures: two were product bugs. Keep whole logs, repeat changed tests twenty times under TSan, and run the four pause-sensitive tests alone. Lock `conda-prefix.sh`: two installation tests can race through its `rm -rf`.

## 2. Five mechanisms

### Parity is stored nowhere

`limits::parity_shards` occurs in 27 files, and `Placement::data_shards()` subtracts it. Literals repeat it: `shard_sender.cpp:173,242,290`, `parity.cpp:48`, `blank_folder.cpp:20`. The commit's margin is written four times in `decision.cpp`.

- **Instead:** one `Protection` type, stored with each placement, gives the width, the shards needed to settle and commit, and the spares. Old data means two. It deletes little, but comes first.
- **Risk:** high. `HoldingSet` would silently drop bits added to `Placement::group`. Slots cap stripes at 16, and 15+1 overflows the shard numbering.
- **Tests:** `parity_test`, `margin_test`, `test_formats.py`; draw parity per simulator seed.

### A node's start has five judges

`await_folder`, `OwnDisks`, `FolderCheck`, `FolderMounts` and `MissingDisks` take 1,540 lines and three waiting servers. A node on a blank folder asks all others, twice: two million connections among 1,000. When last tried, 256 local nodes with TLS never settled (`journal/many-nodes.md`). Only 1,024 may ever join, retired ones included.

- **Instead:** one pure function from evidence to serve, wait or refuse, and one waiting server: 300 lines fewer. A job's buffer gets a fresh name and empty folders, and asks no peers.
- **Risk:** that shortcut must never admit a standing cluster's folder.
- **Tests:** `test_blank_folders.py`, `test_late_mounts.py`, `test_wrong_disks.py`.

### The drain's state is implicit

`DrainPlan` tracks versions in eight containers, two recomputed each step. `checked_`, `archive_failed_`, `behind_` and `takes_older_` encode the archive's state; `membership_changes.cpp:227` mixes that with three more flags.

- **Instead:** one entry with a phase per version, a pure lane scheduler, and a separate log publisher with one state enum: 100 lines fewer.
- **Risk:** moderate; `ever_sent_` must outlive a repeated drain.
- **Tests:** `drain_lanes_test`, `overtaking_test`, `test_older_archive.py`, the simulator.

### Every caller judges nodes

Six functions write `NodeView`, one during `share_room`. Thirty-two files query it, and `ShardSender` combines the flags differently in three functions.

- **Instead:** one function in `NodeSessions` gives each node liveness, a write weight and a read cost. The weight replaces `avoided`, `needed` and `relief` in `slow_nodes`, `placement` and `stripes`: 150 lines fewer. Keep the detectors, whose gains are measured.
- **Risk:** `ClusterMap` is stored, though its header does not say so. The simulator runs neither `Placer` nor `ShardSender`; make their decisions pure and simulate them first.
- **Tests:** `shares_test`, `placement_test`, `shard_sender_test`, `test_sick_nodes.py`.

### Seven classes question the archive

`EvictionLeases`, `ReadBacks`, `PackAudit`, `ArchiveReview`, `StandIns`, `Loan` and `ArchiveProbe` take 1,570 lines, with separate retry and expiry rules. `CheckTask` has five scopes and five switches. `EvictionLeases::Tries` duplicates `Spread`.

- **Instead:** one table of evidence, asked by version, depth (size or bytes) and greatest age. It alone schedules checks and records losses. Callers keep their present limits: 400 lines fewer.
- **Risk:** highest, as this guards last copies. Move one caller at a time, eviction last.
- **Tests:** `clearance_test`, `pack_audit_test`, `loan_test`, `test_last_copy.py`.

Before changing the failover, give `Coordinator::step` named phases in place of `serving_`, `admitting_`, `uncompared` and `halted()`. Note that `silence_among` stops growing at 256 nodes. `test_removed_rules.py` quotes source lines, so it must follow these changes.

Room can wait, though `QuotaRoom` repeats `RoomAllocator`'s rule of a leader and a half. From the last review, `Ledger::save` still skips `check(record)`, and `roster` has grown to 300 uses.

## 3. Delete

- The former catalog ports: `base/config.cpp:49,69–85,114`.
- `name_cluster` (`config_edit.cpp:97`) and `stop_old_nodes` (`up.cpp:113`). Upgrade tests must then edit their samples' configuration.
- Allowances for older nodes, which the handshake refuses: `writer.cpp:61`, `folder_mounts.cpp:165`, and the frozen field orders at `messages.hpp:398,450`.

C's `struct_size` also serves old programs, but `reference/c.md` promises it.

**Keep**, for stored data: `src/upgrade`, `old_records`, `members_for`, odd foundings, `OwnDisks::Unseen`, `FormerPort`, `Pick::round`, `Rule`'s two flags, `former_prefixes`, `is_old_copy` and `refuse_folders_left_behind`.

## 4. Docs

The tutorial and concepts are good. The worst passages:

- `pruning.md`: "the fit one that the most saves led to, while the restart point comes from a job that had not read it and has saved less often". Give an example.
- `promises.md`: "It then gives their token, or none if it is rank 0 of their communicator." Move it to the API reference, with code.
- `figures.md`: "The first and third rows below, the fixed costs, `exec`'s stalls and the stall with two dead nodes were timed with 0.6.0, and the rest with 0.5.0." Measure one commit.

Known issues are 79% of the README. Keep data losses there, and move the rest to a page by feature. Its table of figures repeats `figures.md`, as `promises.md` repeats five known issues. Add internals pages on placement, the drain and membership.

The journal's 316,000 words can be searched, but not learned from. Its index omits three notes, including `last-good-copy.md`. Mark superseded notes: `dependencies.md` still opens with etcd. `ci.md` and `promise-check.md` are diaries. Merge the five `figures-*` notes and `release-figures.md`.

## 5. Libraries

Replace nothing now. HTTP (Beast), JSON, AES-GCM and parity already use libraries. `dependencies.md` audits calls and gives no reasons for handwritten code; add these:

- **S3 signing**, 67 lines: keep. It signs by the server's clock; I found no comparison with libcurl's signer.
- **Serialisation**, 217: keep; it is the stored format. Replace `fields.hpp` with Boost.PFR once Debian's default has it.
- **TLS records**, 215: keep, but get an outside review. They save a fifth of a node's CPU per byte (`tls-speed.md`).
- **Completion** asks the live store, and **NPY** parsing is 35 lines: keep both.

## 6. Habits to absorb

- **3FS**, `updateChain.cc`: one function maps old states to new, and logs each change. Do so for `NodeView`.
- **TigerBeetle**, `quorums` in `vsr.zig`: every threshold derives from one count, with its relations asserted. Do so for parity; all of `src/commit` has four assertions.
- **TigerBeetle**, `recovery_cases` in `journal.zig`: a decision table, tested over every combination. Do so for `FolderCheck::await_nodes`.

## Not read

The insides of `catalog`, `store`, `net`, `files`, the codecs and bindings; most tests and journal notes; the refused runs' logs. Section 3 comes from searching. Nothing was built or run.
