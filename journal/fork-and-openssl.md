# A fork waits for OpenSSL

## The problem

The manual says that a forked child may connect anew. With two threads connecting over TLS while the main one forked, a child hung,
mostly within the first hundred. It had inherited one of OpenSSL's process-wide locks from a thread that it did not have.

## Options

| Option | Against it |
|---|---|
| Refuse to connect in a child of a process with threads | Every process with a `Store` has one, and `multiprocessing` depends on it |
| A new `OSSL_LIB_CTX` in the child | The error strings, object names and per-thread handlers have global locks |
| Redirect the private copy's lock calls | Covers only the isolated libraries, and rests on OpenSSL's insides |
| A shared lock around each use, which `pthread_atfork` takes exclusively | Chosen |

`OpenSslUse` is that lock. It is taken once for each batch of TLS records, not for each record. Three things were not obvious:

- OpenSSL also takes a lock when a thread that used it ends, outside any call of ours. So each thread frees that state itself, under ours.
- A lock that prefers the fork could deadlock with a thread that holds another lock, and one that prefers readers could starve the
  fork. So it prefers readers, and they pause for up to 10 ms while a fork waits.
- The buffers' arena has a fork handler too, and curl's callbacks use buffers. Its handler must run second.

A function's `static` that is being initialised is a lock as well. The tables of parity and entropy are now made at load.

`test_a_child_connects_whatever_its_parents_threads_were_doing` forks 480 children among two such threads.
