# Writes that outlast their calls

## Problem

A write could apply at any time after `outcome_unknown`. It overwrote a later confirmed write ([606](bug-606-abandoned-write-overwrites-later-one.md)), and
followed the read with which its caller had checked for it ([607](bug-607-write-applies-after-read.md)).

## A deadline, for other processes

| Option | Verdict |
| --- | --- |
| The remaining timeout, as reads have | It starts again at each process that was paused with the request in its socket, which is the trigger of 607. Not built |
| A wall-clock deadline | It needs synchronized clocks, which nothing else does. Not built |
| A time on the leader's monotonic clock | Kept |

The response to a probe has the leader's term and clock. That reading precedes its receipt, so the reading plus the remaining timeout is never later than the client's
deadline, apart from the clocks' drift. A busy client probes every 10 s to bound that. A refusal is `NOT_LEADER`, which makes the client probe, so a reading that was
delayed costs one retry. A write that the leader has proposed by then precedes every later one in the log.

## A cancellation, for the caller

The deadline does not cover a write that is in the log and has not committed, a call that fails before its timeout, or a leader of 0.5.0.

| Option | Verdict |
| --- | --- |
| Repeat the write until it has a result | It could apply minutes after its caller gave up. Not built |
| Cancel at once, in the background | It adds writes during an overload, and keeps an idle client searching in an outage. Not built |
| Cancel before the next request | Kept |

For keys, the cancellation is an empty transaction, which monitors of 0.5.0 apply too. It waits for the client's earlier writes, because only `first_pending_number` cancels.
A write that passes the abandoned one by itself does not wait, so a pipeline of writes continues as before. For the map it is the new operation `CANCEL`. A request with a condition that
cannot hold would need no new operation, but 0.4.0 ignores that field and would execute it.

## What remains

- A leader of 0.5.0 ignores the deadline and refuses `CANCEL`, and a client of 0.5.0 sends neither.
- A refused cancellation counts as done. A write that failed before its timeout can therefore still apply, if its grant is removed and returned within that timeout.
- A change of the member list has the deadline, and no cancellation.
