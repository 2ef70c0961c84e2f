# The speed of TLS

All figures are CPU time on a Zen 5 virtual machine of 32 cores, with Debian 12. It was busy, at a load of 35 to 105, and a core whose
sibling works is up to 1.8 times slower. So variants ran in turn, and only those in one table compare.

## The roofline

Seconds for a GB of AES-128-GCM in records of 16 KiB, on one thread. Each is the median of seven passes, which mostly lay within 10% of it.

| | Cached | From or to cold memory |
|---|---|---|
| OpenSSL 3.0 | 0.265 | |
| libipsec-mb 1.3, its code for AVX2 | 0.250 | |
| libipsec-mb 1.3, its code for VAES | 0.060 | 0.100 to seal, 0.077 to open |
| `memcpy` | | 0.052 |

A plain stream has the kernel copy to and from cold memory. Under TLS the cipher can touch the cold memory instead, and the kernel a cached
buffer. So TLS need add only 0.06 to 0.10 at each end, or 0.11 to 0.18 on a busy machine. It added 0.6 and 0.9, and was the largest cost of
both a node and a writer.

A handshake needs an X25519 exchange, about 0.1 ms at each end. A certificate adds a signature of 0.03 ms, and 0.08 to check it.

## Bytes

| Option | Verdict |
|---|---|
| OpenSSL 3.6, whose cipher is as fast | Not in Debian 12, from whose packages Cairn must build. An earlier trial saved a node 21%, and own records 37% |
| GnuTLS 3.7, NSS 3.87, wolfSSL, Mbed TLS, Botan, Android's BoringSSL | Not measured. As far as we know, Debian 12's releases all predate their VAES code |
| Kernel TLS | The machine's kernel has none, and a site's may not either |
| A provider that gives OpenSSL the cipher of libipsec-mb | Built, in 3e7783b: 150 lines, and OpenSSL keeps the records |
| OpenSSL's handshake, then our own records | Built, and chosen |

Three runs of each, with only the files of TLS differing:

| Seconds for a GB | Plain | OpenSSL | Provider | Own records |
|---|---|---|---|---|
| One stream, the sender (`net_bench`) | 0.35, 0.38, 0.30 | 0.78, 0.93, 0.99 | 0.37, 0.62, 0.66 | 0.61, 0.53, 0.52 |
| The receiver | 0.16, 0.19, 0.15 | 1.18, 1.11, 0.81 | 0.59, 0.49, 0.55 | 0.32, 0.38, 0.44 |
| A node, in (`bench/ingest.py fast-tls`) | | 1.44, 1.26, 1.31 | 0.97, 0.86, 0.94 | 0.66, 0.75, 0.76 |
| A node, out | | 1.33, 1.30, 1.29 | 1.00, 0.94, 1.02 | 0.75, 0.98, 0.84 |
| Its reader | | 1.29, 1.15, 1.08 | 0.83, 0.72, 0.94 | 0.52, 0.75, 0.75 |
| Writers (`cairn bench --borrow`, 8 ranks, 16 nodes) | | 1.41, 1.25, 1.03 | 1.02, 1.05, 0.83 | 0.96, 0.88, 0.78 |
| KiB for an idle connection, both ends | 3.0 | 34.9 | 37.8 | 8.6 |

The cipher by itself saves a node 29%, and the records save 20% of the rest. OpenSSL opens a record in its own buffer and copies it out, and
copies before and after sealing. We keep our own records for that fifth, as a node's whole budget is 0.5 s, and for the memory: a node has 8,000 connections.
Data also no longer takes the lock that holds back forks, where there is VAES. Writers gain only about 7% over the provider, which is near the noise.

The price is code on which secrecy depends. It is kept small by allowing one cipher suite and one late message, the key update. Processors
without VAES use the same records with OpenSSL's cipher, so there is one record layer to test. When Debian's OpenSSL has a fast cipher, libipsec-mb can go.

`tests/unit/net/tls_records_test.cpp` has OpenSSL's record layer at the other end, in both roles, and `tests/fuzz/tls_fuzz.cpp` cuts and damages its
records. Of seven faults that we planted here and in the tickets, two passed the first tests: reading on after a bad record, and waiting for the socket while a whole record was
held. Both have tests now.

### What did not help

| Trial | Result |
|---|---|
| Copy the pieces together, and seal with one call | 0.125 in place of 0.100. Four calls cost the same as one |
| Open in the cached buffer, then copy | 0.114 in place of 0.077 |
| Prefetch the next record, or the next 4 KiB | 0.161 and 0.138 in place of 0.100; to open, 0.109 in place of 0.077 |
| Batches of 256 or 512 KiB in place of 128 | The sender took 0.44 to 0.53 in place of 0.37 to 0.40. The receiver's change was within the noise |
| libipsec-mb on processors without VAES | Its code for them is 6% faster than OpenSSL's here, which is not worth a second library in the path |

Each call of libipsec-mb writes one global error number, and we expected threads to fight over it. With eight threads it slowed by the
same 1.8 times as OpenSSL, with four calls a record as with one.

## Handshakes

A rank opens about 18 connections at its first checkpoint. We had guessed that the signature was the cost. In a profile of both ends, checking it
took 5%, and parsing the certificate 18%: OpenSSL 3.0 lists all its decoders again for each public key.

| Option | Verdict |
|---|---|
| A library context with only the one decoder | Not built. It saves at most the listing, 13%, and needs a provider |
| TLS's own session tickets | Not built. They come as records after the handshake, and expire by the nodes' clocks |
| One pre-shared key for all, and the node's signature inside | Not built. The client would speak before it knows the server, and the signature stays |
| A pre-shared key for each process, which a node hands over after the proof | Chosen. Any node derives it from its name, and no other holder of the credential knows it |
| The same without the key exchange | Saves 0.1 ms more, but a secret that leaked would open all recorded traffic |
| Send the credential's proof with the hello | Not built. It would save one round trip of four and two small messages, but needs a second kind of proof, tied to the TLS session |

A process asks one node before it turns to the others, so no connection has to wait for the ticket.

| | Plain | Own records | With tickets |
|---|---|---|---|
| A connection and one call, the client, ms | 0.24, 0.26, 0.22 | 0.80, 0.95, 0.85 | 0.49, 0.46, 0.45 |
| The server, ms | 0.15, 0.17, 0.14 | 0.48, 0.57, 0.52 | 0.45, 0.43, 0.42 |
| The TLS handshake alone, in memory: client and server, ms | | 0.68 and 0.33 | 0.29 and 0.29 |
| 250 ranks on 8 cores, 1 MB each: their CPU for the first version, s | 2.7, 1.9, 2.5 | 7.9, 5.8, 7.1 | 3.7, 3.9, 5.5 |
| Its stall, s | 0.48, 0.37, 0.80 | 1.32, 1.03, 1.54 | 0.62, 0.65, 1.30 |

With OpenSSL's records those ranks took 7.3, 4.9 and 9.0 s, so the records alone changed nothing there. A second version takes them about 0.9 s.

A process also spends about 4.5 ms once: 1.8 on OpenSSL's first key, 1.7 on its TLS context, 0.3 on the first hello and 0.7 on libipsec-mb's table. Not loading
OpenSSL's error texts, or `openssl.cnf`, saved 0.3 ms each. We need the first for messages, and curl needs the second, so both stay.

## Figures that the manual had

`build/bin/net_bench --gtest_filter='*Cost*'` gives the CPU time of each end on loopback. These are medians of three runs on a busy AMD Zen 5
virtual machine, as of commit 27b1497.

| | `"off"` | With TLS |
|---|---|---|
| Sending 1 GB | 0.35 s | 0.53 s |
| Receiving 1 GB | 0.16 s | 0.38 s |
| A further connection and one call, at the client | 0.24 ms | 0.53 ms |
| The same, at the node | 0.15 ms | 0.52 ms |
| Memory of an idle connection, both ends together | 3 KiB | 9 KiB |

So allow a fifth of a core at each end for each GB/s. That holds for x86 processors with VAES and AVX-512, where the cipher is
libipsec-mb's, or OpenSSL's from its release 3.1. On others, allow two thirds of a core. A process's first connection takes about 5 ms more.
