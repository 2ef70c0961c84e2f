# Several links, tested

A tester (a model) who had not written [the change](several-links.md) ran five nodes and one client host, each with two cards of 30 MB/s and a management card. Each run wrote three versions of 48 MB on two ranks,
with readers and a restart, and checked every byte. A healthy run stalls for 1.4 s, and one on a single link for 2.8. Most cases ran once or twice.

| Tried | Stalls, s |
|---|---|
| **One rail's cards have an MTU of 9,000, and its switch 1,500** | **It hung for over 70 s.** Since the fix, 2.8 to 2.9 |
| Only one port of that switch has 1,500 | 2.1 to 3.4; since the fix, 1.7 to 1.8 |
| A firewall drops the second rail's connections, or rejects them | 2.8 |
| One card loses 40% of its packets | 1.7 to 4.7 |
| One card goes mute and returns, again and again | 1.4 to 1.8 |
| Both cards in one subnet, with no routes by source | 2.8 to 2.9, as the manual says |
| Two nodes' second addresses are swapped in the client's file | 2.0 to 2.4 |
| Links fail at random, with 1.5 million keys a version; or while nodes are paused | 1.5 to 3.3; 1.2 to 3.7 |
| The coordinator is killed just after a switch fails | 2.2 to 4.1 |
| Both of the client's fast links fail | It went on over the management card |
| Second cards are added by restarting one node at a time. Then the first switch fails | 1.4 to 1.9; then 2.8 to 3.0 |

No byte was wrong, and nothing crashed. Six new seeds of `tests/system/rail_faults.py` passed. A buffer of the build before the change opened whole, also after further addresses were added, one of them IPv6.

Of 22 odd values for `--hosts` and `--dscp`, three were wrongly accepted. A second address that was another node's first gave a file that no node would load, and 127.0.0.1 and 0.0.0.0 passed as cards.
The first two were tried again after the fix, and are refused.

The bundle ran from a folder with a space in its name: TLS, an archive on S3, `save`, `restore` and the benchmark. None of its programs or libraries lacks a symbol.

Not tried: real cards, InfiniBand, bonds, routed rails, `cairn add` with several addresses, and `cairn job` on a rail with a wrong MTU.
