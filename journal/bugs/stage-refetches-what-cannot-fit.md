# `stage` fetches what cannot fit many times (open)

- **Found by** a tester (a model).
- **How it shows.** At 6 MB/s, 78 MiB and a buffer of 64 MiB, it exited 5 after 393 to 1,022 MiB, or had not ended after 1,207. It is not shown to be endless.
- **Cause,** by reading. A pass is repeated while read-backs go on, and its own evictions start those anew.
- **Why it stays.** It costs only time. A refusal by size needs every node's capacity, which a node that is away or starting does not give, and would miss a version that only just fails to fit. That was read, not built.
- **Wrong guesses.** The tester's first two controls, with no writers and with no other runs, failed too. The trigger is the slow archive: at 200 MB/s it takes one or two passes.
- **Script.** `stage-refetches-what-cannot-fit` stops it after four passes. That limit is the tester's.
