# What the fixes of 0.4.0 cost

Each file in `bugs/` has its own fix's cost. This is their sum.

## Time

0e16f1e (0.3.0) against b1e06c2, in turn, four runs each, on an otherwise idle machine of 32 cores. Six nodes and the ranks share it.

```sh
cairn up DIR --nodes 6 --capacity 12GiB --archive-rate 1GB/s
cairn bench --ranks 32 --bytes 1GiB --versions 5 --data field --no-readers --json
```

| Seconds | 0.3.0 | 0.4.0 |
|---|---|---|
| Stall, each run's median | 0.67, 0.83, 0.86, 0.78 | 0.85, 0.86, 0.87, 0.87 |
| Stall, each run's worst | 0.73, 1.09, 1.09, 0.99 | 0.98, 0.93, 1.00, 0.97 |
| Restart from the buffer | 0.35, 0.39, 0.27, 0.37 | 0.33, 0.38, 0.36, 0.33 |
| Restart from the archive | 0.73, 0.72, 0.73, 0.72 | 0.74, 0.74, 0.75, 0.74 |

The median stall is 7% longer, and the restart from the archive 3%. The causes were not looked for, and the stall's ranges overlapped widely at two earlier commits.
0.4.0 also has changes that were made for speed, so this does not show what the fixes cost by themselves. The buffer never fills here, so no eviction is timed.

## Availability

- After three or more of the catalog's members restart together, restarts and new versions wait for the archive, or for `cairn recover --without-archive`.
- `recover` takes at least 10 s, needs every silent node named, and gives up nothing that a failed disk may hold without `--disks-gone`.
- Nothing is pruned while the archive is down, and nothing is persisted or deleted while it is behind the catalog.
- A node refuses a folder or disk of another node or cluster.
- On nodes of unequal sizes, less of the buffer counts as room, and much smaller nodes sit idle.
- Each order, and a job's first claim, takes one more round trip. A restart takes two writes to the catalog, and one more for each rank.
- Eviction for room waits for a look at every pack in the archive. An outage costs it a few seconds, once. An archive that has lost its log stops commits when the buffer is full, until `cairn init`.
- `retire` waits while the archive is behind the catalog, or has yet to be compared with it.
- On network and FUSE file systems, `save` and `put` read every file twice.
- Where several runs' open versions take over half of the buffer, some wait though all would fit.
- A new cluster first serves only when all its founding members have started. A node whose folder or only disk is not mounted waits for it.
- `credential revoke` takes 30 s while a node is down.
- A node refuses to start with fewer than about 80 threads, or with too little address space.

## Formats and protocol

The wire has changed, and so have the formats of the buffer folder and of the archive's log. Records have new last fields, and indexes new types for wide numbers. The catalog has keys for
restarts and logged fences, the log's entries have fences, and the archive has `copies/`, `mounts` and `reserve`. Nodes keep `mounts`, and new configuration files name their cluster. Data of every earlier release opens unchanged, and there is no way back.
