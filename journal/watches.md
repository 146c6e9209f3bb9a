# Watches that cost only their own prefix

**Problem.** A watch was a poll of at most 1 s, and each poll scanned the log from its version, 4 MiB at a time. Beside 64 MiB/s of
writes under another prefix, all of 100 watches fell behind the retained log and were cancelled. Every 8 MiB of log also ended
all waiting polls. 5,000 watches exceeded the client's 4,096 pending reads, and the refusals shrank its send window.

| Option | Verdict |
| --- | --- |
| Streams that the leader keeps, with cancellation and resumption | Not built. Polls need no special case for a failover or a dead client |
| All watches of a client in one request | Not built. Each change would send every prefix again |
| A table of the last change for each hashed prefix | Not built. One update for each byte of a key, and distinct keys overwrite every slot |
| An index of recent keys in blocks of 256, sorted when first searched | Kept. A write appends its key, and a watch reads only its own entries |
| Only that index, and polls that end as it fills | Not built. A monitor that restarts has no index, so after its election old versions would be cancelled |
| One `WatchProgress` for each client in place of ending the polls | Kept. It lists the waiting requests, so it needs no order against their responses |

Polls wait 2.5 to 5 s, at random, and have their own quota and queue. An expired poll waits for a read index again, because a
deposed leader otherwise answers it, and the watcher cannot tell that from an idle prefix.

100 watches beside 289 MiB/s of other writes all returned every change. Beside 10,000 watches a writer kept 89.0, 93.4 and
99.5% of its rate on an idle machine. The target of 95% is within that range, but the median misses it; the cost was not profiled.

**A lost quorum** is the error `unavailable`, after which the watch continues. A log line alone would leave a program unable to
act on it, and a final error would end every watch at each outage.
