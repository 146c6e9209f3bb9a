# Fencing a client

## Problem

A block service could not stop the previous holder of a lock. The holder had a different name at each daemon, its queued writes were dispatched even after a revocation,
and a daemon with an old map served both holders.

## Decisions

None of the rejected options was built, so they have no figures.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the ID travels | In the client's peer name, which every release already authenticates and forwards | A handshake parameter would also need a field in each forwarded request |
| What has one ID | The process, for each certificate name. `client_index` gives more | One for each object: a lock's `MonitorClient` and its `ClusterClient` would need two fences |
| How an entry expires | Each monitor times it from when it first sees it, and the leader commits the removal | A wall-clock deadline lets a clock that jumps end a fence early. Timers on the leader alone would restart at each election |
| How a subscriber learns of a removal | The last 1,024 are kept, and a subscriber that is further behind gets the whole list | Listing the remaining keys, as for map values, would resend up to 8,192 IDs |
| What a fenced client may do at the monitors | Read. The leader refuses its writes from the moment that it proposes the fence | Refusing from the commit on lets a write follow the fence in the log. Refusing reads would hide the reason from it |
| When a waiting message is released | After the fence is applied and `on_map_change` has returned | On the map's arrival, a handler could see a request before its own placement table |
| What a revocation does with queued messages | Drops them as not received, so a peer with a renewed certificate replays them | A reset would lose the messages of a peer that has already renewed |

A large write is staged on the followers before it enters the log, so the leader checks the blocklist again after that.

## Cost for messages without an epoch

`Message` grew by 8 bytes, and the dispatch compares one number for each channel. The frames are unchanged.

`seqlink-datapath-benchmark trial --backend seqlink --pattern replicate --peers 200 --threads 1 --bytes 512 --window 256` ran 8 times on each side, alternately, on a busy machine:

| User CPU for each write | Median | Range |
| --- | --- | --- |
| Before | 14.6 µs | 13.2 to 15.6 µs |
| After | 13.6 µs | 12.8 to 16.3 µs |

So no cost is visible, but one of 10% could be hidden.

## What the tests found

The session simulator found two errors before the first commit: a revocation crashed a session without a connection, and a session that the application had not seen kept its waiting messages.

The monitor simulator found that a staged write could follow its client's fence. Each of the five mutations of these rules fails a seed.
Without its check of the epoch, the object store's test reports a stale write in 3 of 3 runs.

The audit's first scenario used `admin.*` certificates, whose sessions a daemon hides from its handlers. It checked nothing, which its required observations reported.

## Limits

- A client chooses its own number, so only a revocation stops one that does not follow the protocol.
- The clients of release 0.4.0 can only be fenced by certificate name: see [bug 541](bug-541-old-client-cannot-be-fenced.md).
