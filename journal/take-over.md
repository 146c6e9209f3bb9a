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
