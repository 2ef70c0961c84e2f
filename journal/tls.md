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
[came later](tls-speed.md#handshakes).

## Handshakes on a crowded host

With [667 ranks on 4 cores](window-distance.md), handshakes passed their limit of 5 s and began again. The ranks share the cores evenly, so
no handshake ends early: each takes nearly as long as all of them. A limit just below that time discards most of the work, again and again.

| Option | Verdict |
|---|---|
| A limit on silence | Not built. We expect one long wait, for the client's turn on a core, and a trickle would never be closed |
| A limit that grows with the unfinished handshakes | Not built. A node sees its own crowd, not the client's cores, and the limit would shrink under the last ones |
| Fewer handshakes at once in each rank | Not built. A rank has about one for each node, and the crowd is other processes |
| 5 s for the first byte, and 30 s for the whole | Chosen. All but 25 of some 170,000 handshakes that timed out in the runs below had begun |

Strangers starve nobody more than before, since the time limit never protected against a flood: the bound on their number does, and it closes the
oldest. Filling those places now takes a sixth of the rate. A half-done TLS handshake holds 40 KiB, so the most, 16,384, hold 640 MiB.

Old and new ran alternately on one busy machine of 32 cores, with the clients confined by `taskset` and 16 servers on other cores. `tls = "always"` gives
loopback the handshake that `"on"` gives two hosts. A trial build counted the closes. First the network library alone: 667 processes open 32
connections each, and call on each until it answers.

| Cores | Old, s | Closed | New, s | Closed |
|---|---|---|---|---|
| 4 | 4.5, 4.3, 4.3 | 0 | 4.3, 4.5, 4.2 | 0 |
| 4, while the machine was busier | 15.9 | 17,965 | 6.1 | 0 |
| 3 | 5.0, 4.9, 5.0 | 0 | 5.0, 4.9, 5.0 | 0 |
| 2 | 40.2, 22.6, 10.9 | 96,085, 30,300, 12,339 | 9.2, 8.3, 10.2 | 0 |

Then the first stall of `cairn bench`, with 1 MB of random bytes a rank. No handshake of the new build timed out.

| Ranks, cores | Old, s | Closed | New, s |
|---|---|---|---|
| 667, 4 | 5.9, 4.7, 4.8 | 0 | 4.5, 4.9, 4.7 |
| 667, 2 | 13.7, 10.9, 13.8, 13.3 | 826, 303, 1,843, 1,381 | 11.0, 11.2, 13.5, 11.7 |
| 400, 1, with a lease of 60 s | 17.1, 15.4, 16.1 | 303, 212, 255 | 15.3, 16.0, 15.2 |
| 667, 1 | Aborted three times | 3,886, 1,121, 1,311 | Aborted three times |

So the change removes a collapse, but a job gains little: its ranks begin at different moments, so at most a sixth of its handshakes were repeated,
and the gain is within the noise. We had guessed that the repeats doubled the first stall. It is five to eight times the second even with none, and it
matches the ranks' CPU time. In one run with `"off"` it was four times the second, so TLS is not all of that. With 667 ranks on one core, either build
loses contact with a rank. Both also close a few proved connections that leave a message unfinished for 5 s.

The first trials showed silent nodes and changes of coordinator, and are left out. The trial build had ranks and nodes append to one file, and that
went away when only the nodes did. Presumably they had waited for a lock that a starved rank held.

## Bytes

OpenSSL seals one 16 KiB record at a time. CPU seconds for 1 GB, both ends together, alternately on a quiet virtual machine:

| Stream | Runs |
|---|---|
| Plain | 0.49, 0.42, 0.56 |
| TLS, a system call for each record | 1.81, 1.74, 1.78 |
| TLS, written in batches of 128 KiB and read in 64 KiB | 1.57, 1.42, 1.59 |

Batching adds a copy inside the core's cache, and is still cheaper. The two differ only in the batch sizes at the top of
`tls_stream.cpp`. The cipher alone takes 0.8 of the 1.05 s that TLS adds, at 2.5 GB/s twice, and all copies in user space are 7% of
a profile. Sealing records ourselves would save at most those, so OpenSSL kept the record layer. That changed
with [a faster cipher](tls-speed.md), beside which the copies count.

## Measuring the stall

The first runs started a version every 5 and 7 s, before the last had drained, and stalls ran from 3.0 to 5.9 s in every build.
With versions of half the size, they were mostly within 15% of their median. With uncapped links they never settled: 36 versions each
put `"off"` 7% above the old build and TLS 4% below it. Two of the stalls with `"off"` took 1.5 s, which no later run repeated and
nothing explains. These are of 8 nodes of 4 cores and 16 ranks on two hosts of 8, with random bytes and OpenSSL's cipher:

| Stall in seconds: median (worst) | Versions each | `"off"` | With TLS |
|---|---|---|---|
| Links capped at 25 MB/s; 200 MB every 6 s | 18 | 1.52 (1.79) | 1.60 (1.78) |
| Links uncapped; 300 MB every 3 s | 36 | 0.69 (1.54) | 0.62 (1.04) |
| 6 nodes and 8 ranks on one host's 8 cores, `"always"`; 256 MiB in a row | 35 | 0.240 (0.32) | 0.330 (0.48) |

In those three rows, the build with neither TLS nor
credentials took 1.66 (worst 1.86), 0.65 (1.02) and 0.257 (0.45) s. So `"off"` is no slower in two, and 7% slower in the noisiest.

## The rules in full, as of 0.5.0

A ticket is an external pre-shared key, always used with a key exchange. A client offers the last that it got in step 4 of the
[handshake](../docs/formats/wire.md#handshake), to any node. A node that finds the name's mark wrong shows its certificate.

| Part of a ticket | Is |
|---|---|
| Its name | A serial of 32 random hexadecimal digits, then a mark of 16 |
| The mark | The start of the HMAC-SHA256 of `cairn ticket name ` and the serial, keyed with the cluster's secret |
| Its key | That HMAC of `cairn ticket key ` and the serial |

After TLS's handshake, a record holds data, an alert or one whole `KeyUpdate`, and may be padded. Anything else ends the connection
with an alert. An end replaces its key after 65,536 records, or before its next data if it was asked to. It sends `close_notify`
at an orderly end, but does not demand one, as every message has a length.

| Step | Direction | Head |
|---|---|---|
| 1 | client → server | Hello: a record of the protocol version, a nonce of 32 random hexadecimal digits, the credential's ID and a random number that names the process |
| 2 | server → client | The server's hello, which also says [which node it is](whose-it-is.md#the-rules-in-full-as-of-050) |
| 3 | client → server | The HMAC-SHA256 of the transcript `cairn client`, keyed with the credential's key |
| 4 | server → client | The ECDSA signature of the transcript `cairn server` by the nodes' key. Under TLS, a record of a new ticket's name and key |

A transcript is a record of four strings: its label, the client's hello, the server's hello and the addresses. Those are
empty under TLS. Otherwise they are the server's `IP:PORT` and, within one host, a space and the client's. So whoever
takes a dead node's port cannot pass a proof on. Until the other end has proved itself, only kinds 1 and 2 are accepted,
with a head of at most 512 bytes, and no other message is sent.
