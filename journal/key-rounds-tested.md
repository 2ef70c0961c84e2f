# A test of gathering keys in rounds

A tester (a model) tried [the rounds](index-hubs.md) through the Python package, with 1,024 or 1,100 real ranks that finished in five waves and in a random order.
Each version was compared with a plain dictionary: all its keys, up to 8,000 values, and an array with a box from each rank.

| Drawn for each version | |
|---|---|
| Keys | Even; rising with the order of finishing; 400 bytes long; all on the first half of the ranks; nearly all on the last eight |
| A base | For half, with 4,000 keys erased or replaced by any rank |
| A flaw | A key written twice, or overlapping boxes, by an early rank and a late one |
| A fault between two waves | A node killed or paused, or the coordinator killed |

There were 28 versions on 5 or 6 nodes, and 8 on 72 nodes with 32 hubs. All 16 with a flaw were aborted, with both ranks named, and the other 20 committed and were right. Three builds repeated a range.

It found two costs:

- **The first round fixed the number of ranges,** though the ranks with most keys finish last. One node built 51,868 entries alone, where even keys got six ranges.
- **A fault can leave all keys to the build,** as it did in three versions. By the code, a failed round is repeated with no rest, so one fault can use up all three tries.

The rewritten tests of the key spool and the hubs follow the new rules, and can fail. The new tests of crowds do not starve their nodes.
Not tried: millions of keys, spilled keys, cut links, the wide frames' extents and a start of 1,000 nodes. The catalog's writes were only read.
