# A take-over as one call

## Problem

The fencing guide had each new holder read the previous ID, blocklist it, store its own, and write the placement table again. Beside 2,400 daemons the leader makes
about four epochs a second, and each fence of one ID and each write of the table took one. 3,000 volumes of 30 dead processes took up to 33 s, and some never finished.
The guide's `get_map_epoch` listed the whole map, and the blocklist was full at 4,096 entries.

## The call

`src/client/take_over.cc` has the steps and the safety argument. None of the rejected options was built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Leases | One for each 1,000 locks | One for all needs a higher `kMaxKeysPerLease`, which bounds the write that revokes a lease, and the batch that a watch gets |
| Waiting | Keys in ascending order, 125 in a transaction. It waits for the first that is held | Joining each lock's queue costs a key and a watch for each, and two callers can then wait for each other. So a take-over can overtake `acquire_lock` |
| Entries that exist | Always extended, in the same epoch | Skipping needs the remaining time, which a restarted leader overestimates |
| A caller that pauses before its fence ([bug 633](bug-633-take-over-fences-successor.md)) | The leader proposes the fence only while the caller's leases exist | The guide made a client that found its own ID continue with a new one. A library call could then not be repeated after an error |
| The stored writer | The guide's key and format | With another, the first take-over after an upgrade would miss the old holder |
| The result | Ordinary `Lock` objects that share a lease | One object for all locks could not give up one volume |
| Old daemons | Refuse the call, and refuse their boots while an entry exists and no other old daemon does | Refusing their boots beside every entry would stop a rolling upgrade |

The first request of a fence still waits for its share of the epochs. A prototype without that wait gained 0.3 s with 3,000 separate calls, for a second kind of proposal.

## Forwards

The table's epoch used to stop a stale write that a primary had forwarded. Now the primary's library stamps each message of a client with that client and its own epoch, and the replica
compares that with the last epoch in which the client was blocklisted (`FenceHistory`). That needs no write of a table, and a fence of one tenant rejects no other tenant's requests.

| Question | Choice | Rejected |
| --- | --- | --- |
| The ID on the wire | A hash of the certificate name, and the number | The text costs an allocation or a reference count for each message. With the number alone, or one hash of both, a tenant could choose a number that fences another's forwards |
| Where the origin lives | In `Message`, so that a copy, a replay and a reset notice keep it | Only in the delivery: `send(delivery.message)` on a worker would lose it silently |
| The request's `min_map_epoch` | A forward inherits it | Leaving it to the application, as before: a replica that lacks the fence could then apply the new write before the old one. Waiting for the primary's epoch would stop every forward to a replica without monitors |
| A fenced forward | `is_fenced` is true, and the session stays | Closing it, as for a client, lets a tenant reset the sessions between daemons, and a primary that sends its unconfirmed messages again would never finish |
| A replica that missed an entry | Fences every origin before `removed_entry_epoch` | Fencing every origin before the update's epoch would reject current primaries after each restart of a monitor |

A daemon of 0.5.1 stamps nothing. A forward that a worker still holds from before that daemon's upgrade is therefore not fenced.

## Shares of the epochs

Crashes and flags already skipped the pacing. Boots, shutdowns and the other verdicts waited behind tenants. Two more rules let a tenant's epoch void a verdict: any epoch dropped the
verdicts on slow daemons, and a cancellation repeated the cluster record, which counted as a change of the settings. Each share now has the former rate, so together they can cause twice the updates.
Halving both would have slowed boots. An urgent epoch carries no value and no fence, which would delay its delivery.

## Measurements

Five monitors, 2,400 imitated daemons and 600 subscribers shared four CPUs of a busy machine. Ranges cover three runs.

| 3,000 free locks, from the call until every peer has the fences (`seqlink-map-benchmark`) | Time, s | Map traffic, MB |
| --- | ---: | ---: |
| One call, 1 previous holder | 0.35 to 0.43 | 0 |
| One call, 30 | 0.31 to 0.41 | 4 |
| One call, 3,000 | 1.11 to 1.25 | 378 |
| 300 concurrent calls, 30 | 0.64 to 1.15 | 11 to 20 |

In one run each with a killed holder of 3,000 leases, a waiting call returned 0.14, 0.20 and 0.25 s after the last expiry, for 1, 30 and 3,000 IDs. Each took one epoch.
What remains is the fan-out: every subscriber, clients included, gets 42 bytes for each fence. At 30,000 clients, 3,000 fences would be 4 GB, which was not measured.

For the verdicts, six real daemons joined that load, with three monitors. Meanwhile one tenant changed a value without pause, and five took over locks, or on 0.5.1 fenced.
Each cell has 9 faults or 18 restarts, timed until a client's map shows them.

| Milliseconds | 0.5.1, quiet | 0.5.1, busy | Now, quiet | Now, busy |
| --- | ---: | ---: | ---: | ---: |
| SIGKILL, until unavailable | 31 to 62 | 38 to 70 | 39 to 57 | 23 to 77 |
| SIGTERM, until unavailable | 9 to 25 | 16 to 258 | 9 to 36 | 10 to 25 |
| Start, until available | 144 to 182 | 297 to 549 | 55 to 139 | 63 to 183 |

I expected tenants to delay the verdict on a crash, and they did not. The delay was in every other change. The faster quiet start comes from other changes of this release.

`Message` grew by 32 bytes, and a forward's frame by 24 to 32. `seqlink-datapath-benchmark trial --pattern replicate --peers 2 --threads 1 --bytes 512 --window 256` needed
2.77 to 3.46 µs of user time for a write before (four runs), and 3.00 to 3.60 µs after (five). That noise could hide several percent. It has no client, so the cost of a stamped forward was not measured.

## What the tests found

The monitor simulator found that merged fences each added an equal event. Without the origin on the wire, the guide's test reads the old holder's write from the replica.
