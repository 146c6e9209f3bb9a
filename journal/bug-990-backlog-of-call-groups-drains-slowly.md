# Bug 990: a busy source's backlog of call groups drains slowly (open)

**How it showed.** `seqlink bench workloads/zone-link.toml --seed 102`, on 32 cores. A surviving source of `peak` falls behind in the cut's first seconds, and stays 6 to 23 s behind for the rest of the run. Tens of thousands of its writes are refused.
Release 0.5.1, with plain messages, waits 3 s for the verdict, and has caught up one second later. Seed 101 did not show it. Nothing is lost.

| Variant, seed 102 | Worst second's p99 of `peak`, ms | Refused |
| --- | --- | --- |
| 0.5.1 | 3,020; 3,288 | 0 |
| Hedged, whole run | Refused; 14,000 to 16,000 in the first seconds | 14,882 |
| Hedged, shortened run | 6,040 | 0 |
| The load generator moves a waiting write to the queue of its overloaded target | Refused; 23,085 in the first second | 56,920 |
| The same with `hedging = false` | Refused | 24,171 |

**What is known.** A trace of the source showed these:

- Its schedule lagged by 0.5 s once, and by about 0.1 s or less afterwards. Its loop used about half a core. So the writes wait in the generator's queues, after `would_block`.
- The session at the head of those queues was `is_overloaded`, often with an empty send queue. It was a healthy peer, and one of the busiest.
- Each writable event started one to three writes.

**A wrong guess.** A group needs room at both targets, so a write that waits for one target blocks the queue of the other. Moving such writes did not help (rows 4 and 5), and was not kept.

**The lead, untested.** The source's own backlog of replies counts toward each admission window, and shrinks all of them. A window then grows only with the throughput that it sees, while a group supplies a session only when its other target has room too.
So the windows may keep each other small. A group also gets `would_block` for a full target that is late, where a spare would do, and the error does not name that target.

**Test.** None yet. It needs a simulator load whose operations each need two sessions.
