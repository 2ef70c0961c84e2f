# The journal

Each file records one design decision or check: the problem, the options with their numbers, and the wrong guesses.
A file describes the code of its day; [the manual](../docs/README.md) describes the present. Single bugs have [their own index](bugs/README.md).

## Commits, ranks and restarts

- [commit-protocol](commit-protocol.md): A report holds a rank's whole state, and no answer leaves before its change is durable.
- [trade-offs](trade-offs.md): Two parity shards, home nodes and a drain after the commit were kept over rival prototypes.
- [commit-steps](commit-steps.md): A commit lost round trips and syncs, and its stray 40 ms were a growing table of descriptors.
- [early-index](early-index.md): The index is built while the last shards are on their way.
- [commit-at-scale](commit-at-scale.md): Keys are gathered in rounds, late ranges are repeated, and what a thousand real nodes found.
- [key-rounds-tested](key-rounds-tested.md): What a tester (a model) tried on those rounds.
- [tiny-version](tiny-version.md): A tiny version's time is some fifty wake-ups in a row.
- [placing-anew](placing-anew.md): When two nodes fail under a checkpoint, its segments are cut again for others.
- [open-losses](open-losses.md): After a restart of all nodes, an open version is doubted until it commits.
- [fresh-evidence](fresh-evidence.md): A commit goes by what its nodes have just answered.
- [leads-commit](leads-commit.md): What came of the testers' leads on the commit, room and large clusters.
- [slow-ranks](slow-ranks.md): Only the lease ends a rank; shorter timers give nothing up.
- [who-is-writing](who-is-writing.md): Under a launcher, a writer must say which rank it is.
- [several-launchers](several-launchers.md): Of nested launchers, the one that set its variables last counts.
- [restart-meeting](restart-meeting.md): A restart is a meeting of all ranks.
- [restart-rule](restart-rule.md): The earlier rule kept one pick for each job, and had to guess who was late. Superseded by restart-meeting.
- [exit-status](exit-status.md): A background commit that fails unseen fails the program.

## Runs, bases and pruning

- [going-back](going-back.md): The store gives out the next ID, so that a job can save its steps again.
- [one-history](one-history.md): A save must continue the run's restart point. Superseded in part by never-choose-a-parent.
- [history-rules](history-rules.md): A save continues what its job last saved or wholly read, and nothing is deleted on a guess. Superseded by never-choose-a-parent.
- [never-choose-a-parent](never-choose-a-parent.md): A save passes only if all that its job may continue is the restart point. Otherwise the job names its parent.
- [leads-history](leads-history.md): What came of the testers' leads on history, jobs and access.
- [parents](parents.md): A version records the one that it continues, and going back abandons the rest.
- [bases-and-pruning](bases-and-pruning.md): A version on a base has a whole index, and a sweep spares the packs that it borrows.
- [unchanged-blocks](unchanged-blocks.md): With `reuse`, an earlier version lends the bytes that have not changed.
- [borrowed-memory](borrowed-memory.md): What is stored of borrowed memory is a copy whose digest is that of the put.
- [deleting-runs](deleting-runs.md): A run is deleted by pruning it, and then renaming its records.

## The catalog and recovery

- [quorum-register](quorum-register.md): A register inside the nodes replaced etcd, where one old disk could lose a commit.
- [catalog-guard](catalog-guard.md): The earlier guard around etcd, and the holes that were found in it. Superseded by quorum-register.
- [recovery](recovery.md): A recovery is an election that the archive decides.
- [log-rules](log-rules.md): The log may lag. The lag deletes nothing, and nothing is confirmed in silence ahead of it.
- [bulletin](bulletin.md): One small object tells the archive of each commit and fence at once.
- [ancestors](ancestors.md): The log names its ancestors, which tells a backup from another history.
- [wrong-disks](wrong-disks.md): Folders, disks and archives name their cluster, and a catalog that is behind halts.
- [whose-it-is](whose-it-is.md): Disks name their node, and clients check which node answers.
- [blank-folders](blank-folders.md): More than two blank folders wait, since they may be bare mount points.
- [node-start](node-start.md): A folder names its cluster, and one rule judges a node's start.
- [one-holder](one-holder.md): One cluster holds an archive, by a lease and a counter.
- [one-holder-tested](one-holder-tested.md): Races of three clusters, and what `save` cannot see on NFS.
- [holders-and-reads-tested](holders-and-reads-tested.md): What a tester (a model) tried on paused holders, restored folders and reads.
- [old-disks](old-disks.md): A witness in memory and the archive's counter notice old disks, and a forgetful recovery voids all sources.
- [remnants](remnants.md): An heir is kept if the frames that it borrows are left.
- [upgrade](upgrade.md): Nodes read etcd's files themselves, and merge members that had diverged.

## The buffer and its nodes

- [room](room.md): Only data that cannot be evicted counts against a writer's room.
- [advice](advice.md): Waits for room are forecast from the drain's measured rate.
- [sharing](sharing.md): Fair shares of room and of the drain keep a small job from waiting for a large one.
- [membership](membership.md): Nodes change under running jobs, and no node's number is used again.
- [protection](protection.md): Each stripe stores its parity, and every threshold follows from that.
- [job-buffer](job-buffer.md): A buffer on a job's own hosts, and the handover from one job to the next.
- [repair-rate](repair-rate.md): Repair went from half of the surviving links' rate to 70%.
- [rejected-uploads](rejected-uploads.md): A drain whose uploads are rejected gives way to repair.
- [slow-nodes](slow-nodes.md): A node finds out that it is slow, and work goes around it.
- [shares](shares.md): Slower nodes get smaller shares, so that all end together. Superseded by detours.
- [stragglers](stragglers.md): Large checkpoints and restarts stop waiting for a node that is briefly late. Superseded by detours and restarts-follow-the-sum.
- [detours](detours.md): A late shard goes to a spare, and a node takes only what it can soon store.
- [detours-tested](detours-tested.md): What a tester (a model) tried on detours.
- [dying-nodes](dying-nodes.md): The roofline of the repair that a commit waits for, and the two queues that it stood in.
- [dying-nodes-tested](dying-nodes-tested.md): What a tester (a model) tried on dying nodes and a third parity shard.
- [three-deaths](three-deaths.md): Why three of 250 nodes were too many, repair during the write, and detours in the simulator.
- [three-deaths-tested](three-deaths-tested.md): Forty trials of deaths under a write found no loss, and one needless abort.
- [sick-nodes](sick-nodes.md): Hung disks, second slots, a slow coordinator, and founding a job's catalog on three hosts.
- [idle-in-a-write](idle-in-a-write.md): A trace of real hosts: spares went to the wrong shards, and weak nodes' windows closed.
- [shard-sizes](shard-sizes.md): What larger shards save, and what they cost.
- [busy-tested](busy-tested.md): Sixty faults under commits, by a tester (a model).
- [disk-path](disk-path.md): Shards go to recycled files by direct I/O, with masked headers in place of a log.
- [node-ingest](node-ingest.md): A node went from taking in 4.1 GB/s to 9.7, which is half of the goal.
- [cost-of-a-byte](cost-of-a-byte.md): The roofline of a node and a sender, a cheaper modelled codec, and why io_uring and zero-copy sends were not kept.
- [cost-of-a-byte-tested](cost-of-a-byte-tested.md): The cheaper codec and digests against the old ones.
- [several-links](several-links.md): How channels spread over a host's cards and leave a dead one, and why not by Multipath TCP.
- [several-links-tested](several-links-tested.md): A rail with a wrong MTU hung a checkpoint.
- [busy-solver](busy-solver.md): A solver with a rank on every core, and its nodes beside it.
- [monitoring](monitoring.md): A version's record keeps its times, so that a slow checkpoint can be explained later.
- [site-records](site-records.md): The archive's log carries rules, credentials, quotas and who did what.

## The archive

- [archive](archive.md): Neither "stored" nor "absent" is believed on a status code alone.
- [stores](stores.md): Seven faults from the field, from S3 servers that ignore conditions to large sectors.
- [segment-names](segment-names.md): A segment's name is its place in the archive, so a cell takes one request.
- [unique-names](unique-names.md): The coordinator hands out names, because random ones could collide.
- [archive-alone](archive-alone.md): A reader without a cluster shares all but two functions with the usual one.
- [archive-folders](archive-folders.md): A large version is spread over 64 prefixes.
- [large-archives](large-archives.md): Larger packs and shared checks cut the requests for a version of 40 TB.
- [last-good-copy](last-good-copy.md): What a restart needs is read back before it is evicted.
- [failed-reads](failed-reads.md): Any failed read of a pack holds its version in the buffer until the pack is sound.
- [drain-phases](drain-phases.md): Each version's drain has one phase.
- [evidence](evidence.md): One table of evidence, and reading back only what must go. It supersedes full-archive's options for a partial read.
- [study-data-path](study-data-path.md): What limits the loop, a cell's read and one node, and what throw-away patches gained.
- [drain-order](drain-order.md): A backlog drains its oldest version first. Its rule for the next version is superseded by full-archive.
- [full-archive](full-archive.md): A drain that is behind goes first, versions follow without a gap, and readers get a share.
- [full-archive-tested](full-archive-tested.md): What a tester (a model) tried on read-backs and the readers' share.
- [skipping](skipping.md): A rule skips the versions that the archive has no time for.
- [creep](creep.md): What grew with a run's versions, and what still does.
- [overtaking](overtaking.md): A version that cannot be read lets later ones be persisted.
- [distant-drain](distant-drain.md): Many streamed uploads keep a distant archive busy.
- [distant-restart](distant-restart.md): Nodes fetch ahead of a restart, and take memory only when bytes arrive.
- [uneven-archive](uneven-archive.md): A proxy's buffers had passed for progress, and slow servers for slow nodes.
- [purges](purges.md): Recent versions survive a purge by age, and a running cluster mends its log.
- [lost-packs](lost-packs.md): A version counts as persisted only while the archive can still give it.
- [nothing-unseen](nothing-unseen.md): Nothing is evicted until it is seen in the archive, so room is made ahead.

## Compression and the index

- [codec](codec.md): Frames predict numbers from their neighbours, where zstd alone saves 12%.
- [modelled-codec](modelled-codec.md): A second codec leaves out variables that follow from others.
- [neighbouring-blocks](neighbouring-blocks.md): That codec relates blocks by the order of their puts, not by their keys.
- [element-types](element-types.md): Complex numbers, halves and booleans have their own types, and records keep their fields.
- [index-pages](index-pages.md): Pages keep lengths, suffixes and values apart, which compresses to 3.6 bytes a key.
- [arrays](arrays.md): A tree of bounding boxes, built during the merge, finds regions and overlaps.

## Writing and reading fast

- [writer-cpu](writer-cpu.md): A writer compresses harder only with time in which it would wait. Its rule is superseded by effort.
- [effort](effort.md): The effort of compression follows measured rates.
- [weak-hosts](weak-hosts.md): A weak host's roofline, and an effort by idle cores that gained on 32 hosts, lost on 250, and was taken out.
- [spool](spool.md): Compressed frames wait on the compute host's disk while the solver goes on.
- [device-memory](device-memory.md): GPU memory is reached through a few large calls of one copy function.
- [every-interface](every-interface.md): Each interface beside the C++ library, worst gap first.
- [small-blocks](small-blocks.md): Small blocks share their frame from the put on.
- [loops-of-gets](loops-of-gets.md): Loops of gets are read ahead, by two kinds of pattern.
- [shares-of-small-blocks](shares-of-small-blocks.md): Nodes cut small blocks out of their frames, as smaller frames failed.
- [cells-and-series](cells-and-series.md): A cell no longer fetches its whole frame, and many versions are read at once.
- [cell-reads](cell-reads.md): A cell read during a checkpoint on one shared disk missed its goal of 10 ms. On capped links, a small TCP window cuts the tail to a third, but is not shipped.
- [restarts-follow-the-sum](restarts-follow-the-sum.md): Why races alone cannot spare a weak node, and the wait in the map.
- [common-keys](common-keys.md): Bytes that every rank wants are fetched once for each host.
- [one-machine](one-machine.md): Tuning on one machine gave large buffers one arena, and a faster copy.

## The network and security

- [network](network.md): Page faults cost a receiver more than the copy, and pulses tell a busy peer from a dead one.
- [link-scheduling](link-scheduling.md): Each node says who may use its link.
- [failing-work](failing-work.md): Work that fails holds no place, and its tries take turns.
- [fairness](fairness.md): After a wasted turn, all who wait must show a sign of life.
- [window-distance](window-distance.md): False samples of an empty link had made windows far too large.
- [crowded-links](crowded-links.md): A restart's tail came from windows that had shrunk on busy nodes.
- [tls](tls.md): Every credential pins one derived key of the nodes.
- [tls-speed](tls-speed.md): OpenSSL does the handshake, and Cairn's own code the records.
- [credentials](credentials.md): Rights live in the catalog, and a credential holds only an ID and keys.

## Scale

- [lab-run](lab-run.md): With 8,000 writers on 64 nodes, packets cost more than metadata.
- [many-ranks](many-ranks.md): A rank's fixed cost is the cost of waiting.
- [first-version](first-version.md): What a first version costs, and the warm-up that moves it out of the stall.
- [failover-under-load](failover-under-load.md): Retries must fall as load rises.
- [many-nodes](many-nodes.md): With hundreds of nodes, the coordinator's count of packets is what grows.
- [where-the-time-goes](where-the-time-goes.md): The main job on 16, 32 and 250 hosts: its limit, its phases and its last hosts.
- [busy-is-not-dead](busy-is-not-dead.md): A silent peer is awaited by the lag that it reports, and not by its kernel's acknowledgements alone.
- [index-hubs](index-hubs.md): How the index and a first commit avoid the square of the nodes.
- [idle-nodes](idle-nodes.md): One stock of threads for a node's pools, one timer for its watchers, and what still wakes it.
- [sparse-start](sparse-start.md): A start asks a few neighbours; the guards that this keeps, and a collapse at 1,000 nodes.
- [sparse-start-tested](sparse-start-tested.md): What a tester (a model) tried on that start.
- [study-scale](study-scale.md): Detours, busy peers and a sparse start, as throw-away patches showed them.
- [restart-at-scale](restart-at-scale.md): The ranks of a crowded host restart through shared connections.
- [metadata-scale](metadata-scale.md): Homes compress, merge and spill their writers' keys.
- [message-sizes](message-sizes.md): Lists that could outgrow a message now go in parts.
- [real-counts](real-counts.md): Each node reads only its own share of a large segment table.

## Files and unchanged programs

- [trees-of-files](trees-of-files.md): Ranks that cannot talk agree on a tree through the coordinator.
- [changing-files](changing-files.md): A file that changes while it is saved aborts the version.
- [all-or-nothing](all-or-nothing.md): A command that cannot do all its work fails before it changes anything.
- [restore-meeting](restore-meeting.md): The ranks of a restore meet twice, around their checks.
- [restore-record](restore-record.md): A restore's success is shown by renaming its temporary folder.
- [unchanged-programs](unchanged-programs.md): `cairn exec` is a preloaded library below MPI-IO.
- [written-files](written-files.md): A written file is stored as each rank's log, with pages of extents.
- [exec-stall](exec-stall.md): Reusing the grid search and a cheaper digest shortened the stall of `cairn exec`.
- [exec-watchers](exec-watchers.md): A thread in each rank commits what has ended, and a late write amends it. Superseded by exec-proofs.
- [exec-real-programs](exec-real-programs.md): Real programs killed at random under `cairn exec`, and generated ones against 0.6.0.
- [exec-proofs](exec-proofs.md): `cairn exec` commits only in a call that all writers are in, and gives back what it does not save.
- [exec-early-end](exec-early-end.md): What follows the first commit must repeat the first checkpoint, and why that needs names and clocks.
- [losses-tested](losses-tested.md): What a tester (a model) tried on live holders, hidden restores and an early `--end`.
- [leads-exec](leads-exec.md): What became of the suspicions about `cairn exec`, and how its tests bear pauses.
- [exec-in-background](exec-in-background.md): With a spool, `cairn exec` commits in the background.

## Languages and packaging

- [c-and-fortran](c-and-fortran.md): Fortran finds a section's strides from its elements' addresses.
- [python](python.md): The library's waits poll a hook, so that Ctrl-C works.
- [typed-reads](typed-reads.md): A pointer's type travels with it, so a read gives the right values or fails.
- [analysts-tools](analysts-tools.md): xarray, yt and dask read runs through handles that pickle.
- [host-symbols](host-symbols.md): The library has private, renamed copies of its dependencies.
- [fork-and-openssl](fork-and-openssl.md): A fork waits until no thread is inside OpenSSL.
- [old-systems](old-systems.md): The bundle and the wheel build against conda-forge's glibc 2.28.
- [packaging](packaging.md): The Debian package and its unit, and the samples that pin the stored formats.

## Checks and trials

- [fault-harness](fault-harness.md): Evidence for the promises comes only from what real clients saw.
- [promise-check](promise-check.md): The first eight checks of the promises, and what nothing checks.
- [promise-check-register](promise-check-register.md): The check on the new catalog, with crashes of all nodes and power cuts.
- [promise-check-history](promise-check-history.md): The check of recovery, lost packs and histories, by staging each doubt.
- [release-check-0.7](release-check-0.7.md): The recorded check of 0.7.0, with chains of jobs, rivals, power cuts and 64 nodes.
- [late-changes-tested](late-changes-tested.md): What a tester (a model) tried on the last changes before 0.7.0.
- [release-check-0.6](release-check-0.6.md): The recorded check of 0.6.0, with power cuts and 64 nodes.
- [release-check](release-check.md): The recorded check of release 0.5.0, and what it does not cover.
- [simulator](simulator.md): A seeded simulator finds races that real processes cannot replay.
- [catalog-simulation](catalog-simulation.md): The simulators run the real catalog, since a stand-in had hidden a loss.
- [model](model.md): Spin models of the commit and of the former guard.
- [catalog-model](catalog-model.md): A model of the register, searched with each rule removed.
- [changed-tests-0.6](changed-tests-0.6.md): Which tests the fixes of 0.6.0 made weaker, and what became of each.
- [release-reading](release-reading.md): Reading 0.5.0 found four faults, all after a deleted run's name was used again.
- [release-compatibility](release-compatibility.md): Data of 0.4.0 opens whole, and its programs pass, some after the changelog's step.
- [dependencies](dependencies.md): Each call into a dependency was read beside its documents or source. Superseded in part by quorum-register.
- [design-review](design-review.md): Following a block, a box and a file through the code found bugs at the joins.
- [design-review-0.6](design-review-0.6.md): Five mechanisms that were spread over many files, and what to delete.
- [leads-clients](leads-clients.md): What came of each suspicion about the libraries, `save`, `restore`, the mount and `export`.
- [caveats](caveats.md): Each caveat of the manual was checked for a silent wrong result.
- [newcomer](newcomer.md): A build on clean Debian found missing packages.
- [administrator-trial](administrator-trial.md): The manual alone led to a cluster whose nodes changed under load.
- [testing-a-shared-site](testing-a-shared-site.md): A test of steps, deletion and sharing found, among others, pruning by a fast clock.
- [testing-the-hosts-proxy](testing-the-hosts-proxy.md): A test of shared connections found broken promises, but no wrong byte.
- [late-nodes-checked](late-nodes-checked.md): A check found that older packs did not drain first, and that unreadable versions starved later ones.
- [slow-machines](slow-machines.md): Tests that failed only in CI were reproduced under load and with random sleeps.
- [ci](ci.md): CI failed by chance because it was short of CPU.
- [cost-of-the-rules](cost-of-the-rules.md): The rules of 0.7.0 left the main job's stall as it was.
- [ci-schedule](ci-schedule.md): CI's waits, its schedule, and the manual's examples.

## Comparisons

- [baseline](baseline.md): The first working commit, against which later ones are timed.
- [peers](peers.md): Peers get their best configurations, and the disk has no one speed.
- [cost-of-the-fixes](cost-of-the-fixes.md): Release 0.4.0 stalled 7% longer than 0.3.0, and gave up some availability.
- [goals](goals.md): Every goal of 0.7.0, met or missed.
- [goals-0.5](goals-0.5.md): The same for 0.5.0.
- [release-figures-0.7](release-figures-0.7.md): Every run behind the figures of 0.7.0.
- [release-figures](release-figures.md): Every run behind the figures of 0.5.0, beside earlier commits and other stores.
- [benchmark-method](benchmark-method.md): How `cairn bench` makes its data and takes its times.
- [figures-machines](figures-machines.md): Earlier runs on separate machines, with up to 8,000 ranks on 64 nodes.
- [figures-local](figures-local.md): Earlier runs on one machine, where fixed costs weigh more.
- [figures-peers](figures-peers.md): Earlier comparisons with other stores, on the same bytes and disk.
- [own-hosts](own-hosts.md): Beside SCR on a job's own hosts, where both directions of each link are full.
- [figures-interfaces](figures-interfaces.md): What each language and `cairn save` cost beside C++.
- [figures-scale](figures-scale.md): How metadata grows with keys, versions, writers and nodes.
- [cost-of-0.6](cost-of-0.6.md): The fixes leave the main job's stall as it was, and lengthen that of `exec` a little.
- [listed-scripts](listed-scripts.md): Of 409 testers' scripts, two showed open bugs and two were outdated.
- [second-reading-of-tests](second-reading-of-tests.md): Of 27 older changes to tests, five were still weaker.
- [promises-restated](promises-restated.md): Nearly all promises that the shorter manual had lost still held.
- [leads-archive](leads-archive.md): What became of the leads on the archive, recovery and upgrades.
- [open-bugs-in-ci](open-bugs-in-ci.md): The scripts of open bugs run last, and the crowded ones in turn.
