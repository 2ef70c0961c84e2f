# TLS

## The problem

Traffic between hosts had to be encrypted with nothing for an administrator to manage, at no cost when it is off, and so
that no client could pose as a node.

## Who proves what

| Option | Verdict |
|---|---|
| A pre-shared key for each credential | No certificate to parse, but any holder of a credential could pose as a node to its other holders |
| A certificate for each client | Two signatures more for each connection, and a second mechanism for `tls = "off"` |
| One derived key for the nodes, pinned by every credential; the client proves itself inside | Chosen. The same handshake serves with and without TLS |

Only the last was built. The key is P-256, not Ed25519 as for etcd, because browsers must accept it for the status page.

## Connections

The first build took 7.2 to 8.5 ms of CPU time for a connection, both ends together, against 0.3 to 0.5 without TLS. A rank
opens up to three to each node, so that showed in a job's first version: 1.90 and 1.79 s, where later ones took about 1.55.

A flat profile showed big-number arithmetic, and the guess was the compressed point in the certificate. Changing that left 6.6 to
7.8 ms. A call graph showed the key exchange: the machine's `openssl.cnf` prefers P-384, which OpenSSL 3.0 does 20 to 26 times
slower than P-256 or X25519. Naming the groups gave 1.5 to 1.9 ms. Session resumption could save the certificate's share, and
was not tried.

## Bytes

OpenSSL seals one 16 KiB record at a time. CPU seconds for 1 GB, both ends together, alternately on a quiet virtual machine:

| Stream | Runs |
|---|---|
| Plain | 0.49, 0.42, 0.56 |
| TLS, a system call for each record | 1.81, 1.74, 1.78 |
| TLS, written in batches of 128 KiB and read in 64 KiB | 1.57, 1.42, 1.59 |

Batching adds a copy inside the core's cache, and is still cheaper. The two differ only in the batch sizes at the top of
`tls_stream.cpp`. The cipher alone takes 0.8 of the 1.05 s that TLS adds, at 2.5 GB/s twice, and all copies in user space are 7% of
a profile. Sealing records ourselves would save at most those, so OpenSSL keeps the record layer. Kernel TLS was not tried.

## Measuring the stall

The first runs started a version every 5 and 7 s, before the last had drained, and stalls ran from 3.0 to 5.9 s in every build.
With versions of half the size, they were mostly within 15% of their median. With uncapped links they never settled: 36 versions each
put `"off"` 7% above the old build and TLS 4% below it. Two of the stalls with `"off"` took 1.5 s, which no later run repeated and
nothing explains. [Security](../docs/security.md#what-it-costs) has the figures. In its three rows, the build with neither TLS nor
credentials took 1.66 (worst 1.86), 0.65 (1.02) and 0.257 (0.45) s. So `"off"` is no slower in two, and 7% slower in the noisiest.
