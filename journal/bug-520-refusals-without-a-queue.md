# Bug 520: admission refused most of a load that caused no queue

**Symptom.** On 200 machines with round trips of 0.15 to 0.8 s, seqlink refused two to three times as much as plain TCP. Under heavy steal time, `storm-full` refused nearly all of `peak`.

**Cause.** Each late sample cut the limit, whether or not the previous cut had helped. A delay that the sender does not cause therefore took the limit to its minimum, and kept it there.
The target did include two round trips, but of the idle network, and that value was read only after a stall.

**The missing invariant: a limit that does not shorten the delay must not last.**

One session offers 1,000 messages a second in the simulator's CPU model, far below the capacity unless the case says otherwise. The share that is refused:

| Case | Before | After | Change that gives it |
| --- | --- | --- | --- |
| A round trip of 500 ms | 93% | 0 | 1 |
| A round trip that swings from 150 to 800 ms | 89% | 0 | 1 |
| The peer waits 20 to 420 ms for a CPU in each round | 61% | 0 | 2 |
| Both wait 0 to 300 ms, at random | 91% | 0 | 2 |
| Twice the capacity for 0.9 s | 7.8% of 4 s | 0 | 2 |
| After an overload, the peer pauses for 400 ms in every 800 | 49% | 0 | 3 |
| After an overload, the peer waits 300 ms in each round | 98% | 0 | 4 |
| The peer waits 200 to 900 ms, at random | 93% | 12 to 26% on four seeds | 4 |
| The same with 60 messages a second | 36% | 32% | |

1. The base delay includes twice TCP's current round-trip time. It ends at 1 s: without that bound, sessions on a link with an unlimited queue followed their own queue, and 23 of 23 reconnects were late.
2. Nothing is refused until the backlog exceeds what the session completes in 750 ms. This replaces the rule that a sample must take twice the target, and so also
   refuses a sudden overload earlier: at four times the capacity, the first seconds' p99 fell from 1,350 to 835 ms for one session, and from 2,498 to 1,681 ms for client writes.
   It needs the throughput from before the backlog, so a busy session keeps its window.
3. The limit ends once the sender has stayed below it for two windows and a message was prompt, not only after a second. Without the second condition, sessions of a lasting dense overload kept returning to the
   tolerance of rule 2: 32 daemons on two cores had a p99 of 1,107 and 1,476 ms, against 570 to 654 with it, and 445 to 554 before all these changes.
4. If two or more samples stay late under a limit that is far below the earlier throughput, their delay becomes the base, and at least 600 ms.

The last column is from the order of the experiments and the traces. The changes were not each removed from the final code.

Traces of real processes then showed two more causes. 40 daemons ran on a path with round trips of 40 to 80 ms and stalls of 150 to 450 ms, with a partition of 21 s.

| Cause | Change | Refused operations, one run each |
| --- | --- | --- |
| | Before all of this, in 83 s | 433 to 504 |
| | Rules 1 to 4, in 50 s | 205 |
| The memory limits refused briefly while the outage's backlog drained, which started the limit | The backlog must stay large for a whole sample of 750 ms | 107 to 146, with the next row |
| TCP's estimate is stale during a retransmission timeout | The time since the last acknowledgement counts then, and a much longer path ends a cap | |

The remaining limits began within 1.3 s after the partition, or at its start. Plain TCP refused nothing there, and needed 20 to 27 s to recover, against 2 to 5 s.

`storm-overlap` on 32 cores, shortened to 15 s, refused 122,310 `peak` writes before and 32,304 after rules 1 to 4. Under heavy steal time it refused 879,718 and 113,826, and the second run had 132 writes of over 5 s.
Its `peak` sources are really overloaded for a while, so it cannot both refuse nothing and keep waits under 1 s.

## What failed

A session cannot tell from one sample whether a delay is a queue that it shares with many others, where it must yield, or something else. So the evidence for rule 4 was the hard part.

| Evidence | Result |
| --- | --- |
| One late sample at half the earlier throughput; restore the earlier limit | A peer that became 8 times slower caused waits of 1.2 s, and of 5.6 s in a variant. In a mesh, the first sample after a cut still waits behind the others' backlogs, which took the p99 from 260 to 1,031 ms |
| Two such samples, against a checkpoint that follows timely samples | With a varying delay, the checkpoint slid down with the limit: a closed loop got 44 of 1,980 messages a second |
| The base is the last delay, with a minimum filter | One short sample erased it: 86% refused at 200 to 900 ms |
| The base fades within 16 s | 15 to 60% refused at 200 to 900 ms. It now takes 60 s |
| No base, and a window of 750 ms after a failed cut | Rejected by reasoning: such a session takes the others' throughput, so they follow it, and no session ever returns to the target |

**What remains.** A session with under about 130 messages a second gives no evidence for rule 4. It looks exactly like one of the 3,540 sessions of a dense overload,
which are all late at their minimum. It is refused only once its backlog would take 750 ms, and keeps its guaranteed share.

**Cost.** At 1.1 times the capacity, the backlog now grows to 750 ms before each cut, so the p99 is 730 ms instead of 160. The share that is refused is the same.

**Tests.** `LightSessionKnownIssueTest` is the expected failure. `DelayWithoutQueueTest`, and `SlowLoopTest.SendersThatJoinInTurnRaiseNoBaseDelay`.
