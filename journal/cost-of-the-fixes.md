# What the fixes of 0.4.0 cost

Each file in `bugs/` has its own fix's cost. This is their sum.

## Time

0e16f1e (0.3.0) against c012678, in turn, four runs each, on an otherwise idle machine of 32 cores. Six nodes and the ranks share it.

```sh
cairn up DIR --nodes 6 --capacity 12GiB --archive-rate 1GB/s
cairn bench --ranks 32 --bytes 1GiB --versions 5 --data field --no-readers --json
```

| Seconds | 0.3.0 | 0.4.0 |
|---|---|---|
| Stall, each run's median | 1.02, 0.66, 0.89, 0.79 | 0.80, 0.86, 0.80, 0.82 |
| Stall, each run's worst | 1.03, 0.97, 1.21, 1.24 | 1.08, 1.26, 0.89, 1.06 |
| Restart from the buffer | 0.33, 0.40, 0.34, 0.33 | 0.31, 0.28, 0.50, 0.30 |
| Restart from the archive | 0.73, 0.71, 0.72, 0.70 | 0.76, 0.75, 0.75, 0.75 |

Only the restart from the archive differs by more than the runs do: it is 5% slower. The cause was not looked for. 0.4.0 also has changes that were made
for speed, so this does not show what the fixes cost by themselves.

The same at e029b52, for the stall only. Each run's median was 1.29, 0.65, 0.56 and 0.85 s for 0.3.0, whose first run was short of cores, and 0.83, 0.75, 0.78 and 0.77 s for 0.4.0.

## Availability

- After three or more of the catalog's members restart together, restarts and new versions wait for the archive, or for `cairn recover --without-archive`.
- `recover` takes at least 10 s, needs every silent node named, and gives up nothing that a failed disk may hold without `--disks-gone`.
- Nothing is pruned while the archive is down, and nothing is persisted or deleted while it is behind the catalog.
- A node refuses a folder or disk of another node or cluster.
- On nodes of unequal sizes, less of the buffer counts as room, and much smaller nodes sit idle.
- Each order, and a job's first claim, takes one more round trip. A restart takes two writes to the catalog, and one more for each rank.
- Eviction for room first looks for every pack in the archive. An outage costs it 3 s, once.
- Where several runs' open versions take over half of the buffer, some wait though all would fit.
- A new cluster first serves only when all its founding members have started. A node whose only disk is not mounted waits for it.
- `credential revoke` takes 30 s while a node is down.
- A node refuses to start with fewer than about 80 threads, or with too little address space.

## Formats and protocol

The wire has changed, and so have the formats of the buffer folder and of the archive's log. Records have new last fields, and indexes new types for wide numbers. The catalog has keys for
restarts, and the archive `copies/` and `reserve`. Data of every earlier release opens unchanged, and there is no way back.
