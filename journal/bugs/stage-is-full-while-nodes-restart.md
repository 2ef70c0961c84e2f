# `stage` says that a version does not fit while nodes restart in turn

- **Found by** a tester (a model), in the errors of a record: `stage-is-full-while-nodes-restart`. **Open;** no fix was tried.
- **How it showed.** Exit 5 for 96 MiB in an idle buffer of 5 GiB, in 2 of 5 tries. Nothing is lost.
- **Cause,** by reading. `stage` takes passes that keep fetching for a lack of room. They also do so whenever the segments' owners change.
