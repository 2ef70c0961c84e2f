# Borrowed memory

`put_borrowed` let the codecs, the checksums and the sockets read the program's memory, each at its own time. Testers showed what
follows if it changes meanwhile: [wrong or unreadable versions](bugs/borrowed-memory-is-not-what-was-put.md), also
[at an exit](bugs/exit-reads-freed-memory.md). The program has then broken its contract, but the store had acknowledged.

| Option | Verdict |
|---|---|
| Take the modelled codec's checksum from its copy | Mends one script. The version is readable and torn, and zstd also reads its input twice |
| Digest the memory at the put, and again at the end | Misses a change that is undone in between, such as scaling and scaling back |
| Make it a plain `put` | Right, and the least code. But the put would wait for the links, which is what borrowing avoids |
| Digest at the put; copy each frame once on the writer's thread, and digest that copy | Chosen. What is stored is what was put, or the version is aborted |

The digest is the keyed one of [`reuse`](unchanged-blocks.md), which a put with both takes only once. By that entry's figure the two digests cost
0.2 s for a GB, more than borrowing [had saved](writer-cpu.md). What remains is a put that does not wait and needs no memory. None of this was timed anew.

Only `Loans` reads the memory, under a lock, so "no more is read" takes one frame's time and no longer waits for a connection to let go.
