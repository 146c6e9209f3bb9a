# Backlogs, held requests and passes

The design behind bugs 61 to 69 and 90. `docs/internals/sessions.md` has the rules. This entry has the reasons, and what remains.

## Decisions

No charge moves between the two limits, so the [reverted transfer's](isolation-bound.md) leaked charge and exceeded inbox cannot recur. The restored
`PausedReplicasTest` asserts both. The unit tests of the transfer itself were not restored, because its functions do not exist.

| Choice | Rejected | Reason |
| --- | --- | --- |
| A gate closes the gates of the handlers that overdraw it | One gate for all groups; pausing only the running source | The first stops groups that never touched that limit, and misses a second messenger. The second leaves one message for each of 3,000 sources |
| An ended session's messages behind a closed gate are left to the sender's notice | Waiting for the gate | `on_reset` and the next session would wait too |
| A backlog's bound is half of what stuck backlogs leave of the watermark | A fixed 1/8 of the limit | Workers would block on a slow reader of 512 MiB, which they did not before |
| The same | A fixed half, which was built first | With ten readers that paused in turn, a small write failed after the fourth |
| The bound applies only while memory is short | Always | Seed 19312: a worker waited for a stuck client that nothing evicted, because memory was not short |
| Slow is a rate: 750 ms behind a drain in 8 s | The age of the oldest message | A healthy client on 1 Gbit/s would lose replies |
| Only a call's reply fails for a slow peer | Every deferral, which was built first | A forwarder relies on being slowed: 59,910 `unavailable` with no fault |
| Only replies to calls close the gate at the bound | Forwards too, which was built first | With their sources unpaused, 8 pushes to one busy sink made empty calls wait 8.4 s |
| An accepted call ends with `outcome_unknown` | `unavailable`; `timed_out` | The first promises no effect, and the second would precede the deadline |
| Only if its peer is silent or paused, or stalls for 10 s | After any 750 ms without a confirmation, which was built first | A replica with a group commit of 1 s lost 840 of 1,172 replies |
| A sender must wait for two ticks | One | A tick inside a round trip for credit ended calls for nothing |
| A refused `send` has the later deferrals accepted with it | Overtaking them | A successful `send_or_defer` has its position in the order |
| Passes exist only beside slow peers, and do not count as queued | Always; counted | Always: peers that stop at once took more than half, and 9 `StuckPeerTest` cases failed. Counted: passes starved the FIFO queue, in 4 of about 160,000 seeds |

## What remains

- [Bug 67](bug-067-deferred-forward-pauses-source.md), [81](bug-081-evictions-under-congestion.md) and
  [119](bug-119-many-senders-defeat-admission.md).
- [Many readers](bug-064-slow-reader-stops-dispatch.md) whose backlogs are not slow, or each under 32 MiB, are never refused. By reading, if handlers reply to them, they hold the gate
  at the limit. If workers do, those wait. One slow reader of plain replies does the same, and so do three [streamed replies](bug-116-streamed-reply-starves-gate.md).
- [A paused daemon's deferred replies](bug-065-paused-replica-fills-inbox.md) hold their requests' inbox memory, up to its window. Confirming those requests early was built and removed, because
  `send_or_defer` promises that they stay unconfirmed.
- The monitor's peer groups, and a daemon's group for administrators, were not added up at the start. A quarter of a small container carries no consensus message.
  They [now have limits of their own](bug-061-send-limit-across-groups.md#the-librarys-own-groups).
- [Limits of memory](limits-of-memory.md) says which narrowed promises can be restored.
- The random seeds never defer a plain message and have one budget for each process. Only scripted tests cover those cases.
