# What the rules of 0.7.0 cost

The rules on parents, old disks and one holder each add work to a save or its commit. So release 0.6.0 (5ab8635) and c3258f5 were timed in turn, three times each,
on an idle machine of 32 cores, with TLS. MESH is a Rayleigh-Taylor mesh. Every run is listed.

```sh
bench/job.sh /var/tmp/new MESH
LINK=25000000 BYTES=2GB VERSIONS=3 READ_RATE=20 bench/job.sh /dev/shm/new MESH
bench/exec.sh /var/tmp/new stall 1
```

| | 0.6.0 | With the rules |
|---|---|---|
| Capped links: first stall, s | 3.85, 3.91, 3.86 | 3.91, 3.89, 3.91 |
| Second | 3.34, 3.37, 3.33 | 3.38, 3.36, 3.23 |
| Third | 3.17, 3.20, 3.21 | 3.25, 3.19, 3.21 |
| Restart | 3.31, 3.18, 3.32 | 3.35, 3.16, 3.21 |
| A cell's p99, ms | 147, 156, 155 | 146, 144, 191 |
| A tiny version, ms | 10.0, 9.5, 9.7 | 10.4, 10.4, 9.7 |
| One disk: first stall, s | 1.42, 1.37, 1.35 | 1.45, 1.27, 1.38 |
| Second | 1.36, 1.23, 1.46 | 1.38, 1.21, 1.40 |
| Third | 1.26, 1.23, 1.28 | 1.35, 1.18, 1.34 |
| A tiny version, ms | 12.5, 13.0, 13.0 | **15.1, 14.2, 14.3** |
| `exec` over the library: blocks | 1.16, 1.43, 1.19 | 1.16, 1.29, 1.39 |
| A view | 1.27, 1.37, 1.12 | 1.23, 1.38, 1.28 |
| A stream | 1.41, 1.46, 1.31 | 1.27, 1.41, 1.28 |
| `exec`'s first checkpoint over the library's: blocks and streams | Not reported | 1.16 to 1.24 |
| A view | Not reported | **4.5 to 4.7** |

The main job's stall is unchanged. A tiny version on a disk takes 1.3 ms more, which has not been traced.

`exec` is about 1.3 times the library in both, where the goal is 1.2. Each ratio is of five checkpoints of 0.1 s, so the runs differ more than the releases do.
A job's first checkpoint under new flags also goes to the file system, which is slow through a view's many small writes.
