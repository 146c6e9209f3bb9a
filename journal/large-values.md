# Large values

## Problem

A value was one log entry. Later writes waited until it had crossed the network, for up to 30 s on slow links. Below 80 KiB/s for each follower, heartbeats waited behind it until
the followers elected another leader, so it never committed ([bug 51](bug-051-large-value-on-slow-links.md)).

## Options

| Option | Verdict |
| --- | --- |
| Small entries that hold the parts, and a last one that assembles them (not built) | The parts must survive a sync, so the store would write them, read them back and write the value again. Watches read values from the log, where the parts may be trimmed. The last entry's apply is as long as before |
| The same, with the value stored in parts too (not built) | Only this removes the long apply. Every get, list, watch, digest, backup and quota would need two layouts |
| Staging the command in the followers' memory, and appending it afterwards | Kept. No format on disk changes, and Raft sees only late or lost appends |

## Pacing

The bytes in flight must take well under an election timeout, on a link of unknown rate.

| Rule | Verdict |
| --- | --- |
| A fixed window | 4 KiB suits 500 kbit/s, and gives 80 KB/s over a round trip of 50 ms |
| Shrink while the round trip exceeds its minimum | Saturated CPUs lengthen every round trip, so the window would fall to its minimum and stay there |
| The spacing of a burst's fragments at the receiver | Fragments of one record arrive together, so small bursts look infinitely fast |
| After a slow burst, send an empty one, and size the next by the difference | Built. In the simulator it caused an election after 1.3 s at 1 Mbit/s: the empty burst waited behind the other followers' bytes, so all bursts grew |
| The same, while no other follower has bytes in flight | Kept |

## What else filled the link

Every second probe is padded to 9 KiB, and the four copies left together: 590 ms of a link of 500 kbit/s.
The peers now take turns. The idle traffic of five monitors is still about 45 KB/s on the leader's link, by calculation.

## Measurements

One run each, on a 32-core virtual machine that was compiling.

| Case | Before | Staged |
| --- | --- | --- |
| 1 MiB on three real monitors with links of 500 kbit/s | Elections, and no commit | No election. It commits in 73 s, twice the link's 35 s. The slowest `seqlink kv put` beside it takes 0.73 s |
| 16 MiB on five monitors over loopback: the write; the slowest small write beside it | Not measured | 135 ms; 85 ms |

In the second case, `std::ranges::copy` of the fragments was a byte loop with 7% of all CPU time. It is now `memcpy`.

## What remains

The log's write and the store's apply take the entry whole, so a small write still waits for the CPU and disk time of one large value.
A follower still counts a bulk transfer from the leader as contact, because many small entries and forwarded responses are not paced.
