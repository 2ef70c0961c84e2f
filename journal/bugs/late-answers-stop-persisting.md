# An archive that answered after 12 s persisted nothing

**Found by** a tester (a model): `late-answers-stop-persisting` and `unanswered-upload-waits-too-long`.

**How it showed.** Each try was cut and landed all the same, so only the log grew. Yet a large upload that got no answer was repeated only after 43 s. The manual says 20 s for both.

**Cause.** Four files each had their own 10 s, and uploads got up to 32 s more for bytes in the sockets.

**Fix.** All tasks use `archive::task_patience`: 20 s, with those bytes. A write that gets no answer has one more try, of 60 s, which also serves very slow links. Errors are still retried for 10 s, so that another node gets its turn as soon as before.

**Test.** tests/unit/archive/retrier_test.cpp.

**Rejected.** A patience that doubles and is remembered. Each of 64 nodes would have to learn it, and after an outage all would be slow to give up a dead request.

**Cost.** An upload whose end takes 20 to 42 s is now sent twice. An archive that needs over 20 s for every look still persists nothing.
