# Deadlocks of handlers that must send

This describes `fb4590c`, the last release with the detector. [Channel classes](channel-classes.md) replace it.

## Problem

A message occupies its sender's queue until the receiving handler finishes, and that handler may need queue space for a
reply or forward. The simulator found standstills in 1,336 of 200,000 seeds, and in 5 of 1,000,000 after forwarded messages
were limited to 1/16 of the memory limit. The audit found them on real processes in 3 of 7 runs.

A dump of every account at the five standstills, and reading the code, gave four causes:

| Cause | Evidence | Fix |
| --- | --- | --- |
| A large new message waited at the head of the overflow queue, and small dependent ones behind it, with the overflow mostly free | Seeds 178281, 187806, 685651 | In a deadlock they go out of turn, and may combine pool and overflow |
| The first and second messages of 12 to 16 channels took the whole pool | Seeds 202010, 983113 | The last quarter of the pool is lent only in a deadlock |
| New work could take the space held for a dependent retry | Reading; the mutation fails at seed 151 | It yields until the retry |
| A channel waited for its largest refused dependent message, although a smaller one fit | Reading | It waits for the smallest |

The unanswered `CreditRequest` of seed 178281 was a symptom, so the first guess, the inbox budget, was wrong.

## Options

| Option | Outcome |
| --- | --- |
| A reserve that new work may not use (bubble flow control) | Kept. It proves the ring bounds in `docs/internals/sessions.md`, and nothing for other routes: other senders can fill both queues of a cycle with dependent messages |
| Buffer classes by hop count | Not built. A channel is FIFO, so a message of a low class blocks higher ones behind it |
| Exceeding the limit in a deadlock | Not built. It breaks P4 |
| Failing the refused send with a new error | Not built. It frees one message for each detection, and an application that takes any other error for a reset would lose the reply silently |
| A timeout, then a reset | Not built. It resets a chain that ends at a paused daemon |
| Detecting a set of processes that wait only for each other, then a reset | Kept. It adds a cause of resets to the protocol, because otherwise no bounded FIFO queue avoids every standstill |

The detector runs at ticks and on keepalives. A message costs one more flag test when it is new work, and one byte store
when it is accepted.

## Results

With the old workloads and the first version of the fix:

| Workload | Seeds | Standstills before | Standstills | Reset notices with `deadlock` (two for each reset) |
| --- | --- | --- | --- | --- |
| Forwards of at most 1/16 of the limit | 1,000,000 | 5 | 0 | 0 |
| Forwards of any size | 200,000 | 1,336 | 0 | 336 |

The simulator now forwards any size, changes sizes when it forwards, and runs rings exactly at the documented bounds,
where any `deadlock` reset is a violation.

## Wrong guesses

Each of these reset a cycle that could still move, or failed to reset one that could not.

| Guess | Found by | Correction |
| --- | --- | --- |
| A peer that withholds acks and has a blocked send is part of the cycle | Reasoning: a client that pauses for its own reasons while both queues are full | The pause must follow a refusal, with a token held |
| Each session that sees its own label may reset | 4 of 100,000 seeds reset a second session needlessly | A reset lowers the depth of the other waits |
| The ring bound holds across resets | 1 of 100,000 seeds | Forwarding an ended session's message frees nothing at its sender. The bound excludes it |
| Any dependent send that fits is progress | Audit: unrelated replies postponed the reset for 43 s and 82 s | Only bytes count: would the blocked send fit if every other queue drained? |
| The ring bound does not depend on the inbox | Audit: a ring message and a larger one did not fit one inbox | The bound names it |
| A waiting sender should keep its partial credit | Seed 50626: two senders each held part of what one needed | It returns the credit and asks again |
| One blocked channel explains a peer's missing acks | Seed 124671: a slow consumer on another channel | Every waiting channel must be blocked |
| A queue without acks is stuck | Seed 392524: a message took 5 s to transfer | An arriving message prevents the reset |

Ending the extra allowance whenever a queue became empty made a ring of 100 KiB messages with 1 MiB limits take 11.3 s in
`RingTest`, because each refill waited for a new detection. With a fixed 2 s it took 0.4 s (one run each, shared machine).

## Still slow

A cycle whose messages fit only in the last free memory waits for a detection at each step, and the overflow changes hands
once for each tick. The audit's ring of 2 MiB messages beside 4 MiB ones, with 8 MiB limits, moved about 2 messages/s, and
single links were silent for up to 6.8 s. Waking the next waiter at once would need a call from one `Peer` to another.
