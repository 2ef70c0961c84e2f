# A proxy that buffers whole uploads can stop the drain (open)

- **Found by** a tester (a model), by reading.
- **How it showed.** A proxy that held each pack for 70 s delayed `persist` to 80 s, and one that held it for 100 s to 161 s. That one passed the pack on after the node had left, and the next try found it. By reading, one that drops it never lets it in.
- **Cause.** A write gets 20 s for its answer, and then 60 s, whatever its size.
- **Why it stays.** A patience by size would be over an hour for the largest pack, and a frozen server would hold a node for as long. No script can show it within a minute. Turn off the buffering of requests.
