# Monitoring: why a checkpoint is slow

## The problem

`cairn status` gave counts. Nobody is watching when a checkpoint is slow at night, and by morning the coordinator's
soft state, which knew why, is gone.

## Where the past is kept

| Option | Against it |
|---|---|
| A ring of recent events in the coordinator | Lost at a failover, which is one of the things to explain |
| Only the log | Spread over every node that was ever the coordinator, and closed to the run's own user |
| In the version's record | A few tens of bytes in each, for good |

We took the record. It is written at open, commit and persist anyway, so there is no further write to the catalog.
The coordinator is handed the wall clock, and decides nothing by it. After a failover, reports are sent again in any
order, so the last rank is left unknown rather than guessed. Log events leave through the `Outbox`, as verdicts do,
so the log cannot tell of a commit that never became durable.

## 10,000 versions

The lists are cut in the coordinator: the timeline is a merge of each run's newest attempts, and a run's row walks
only its unpersisted versions. On 4 nodes of a very busy machine (load 93 for the first row, and 160 for the others),
median and worst of 21, in ms:

| Versions | `cairn status` | `cairn status RUN` | `/status.json` | `/metrics` |
|---|---|---|---|---|
| 10 | 67, 103 | 45, 84 | 7, 16 | 6, 10 |
| 10,010 | 89, 130 | 94, 145 | 25, 60 | 11, 36 |
| The same again | 71, 102 | 76, 125 | 15, 36 | 11, 51 |

The page's answer grows because its timeline holds 200 versions rather than 10.

## The HTTP server

These were judged by their interfaces; only the last was built.

| Library | Against it |
|---|---|
| prometheus-cpp's own (civetweb), or cpp-httplib | A thread for each connection, so a few silent strangers take them all |
| libmicrohttpd | A second TLS library, and a port is either TLS or plain |
| Boost.Beast | Slow to compile, and the connection's life is ours to write |

Beast was already a dependency, takes the nodes' own OpenSSL context, and can tell TLS from plain text on one port.
That lets a browser on the node's host, or through a tunnel, work with no certificate to import. A plain request
from elsewhere gets 403 and not 401, since a 401 would make the browser send the password in the clear.

Only the coordinator gives the cluster's series. If every node did, each scrape of 512 nodes would put 512 questions
to it, and every alert would have to pick among the copies. prometheus-cpp takes a label's bytes as they come, and a run's
name need not be UTF-8, so labels are escaped in a way that keeps different names apart.

## What looking at it found

With a node dead, the first screenshots said that the drain would free room "in about 0.0s" for seconds on end. The
failed portion had let the next version start, and its bytes were counted towards the first. When its estimate has run
out, the status now says only that the drain is under way.
