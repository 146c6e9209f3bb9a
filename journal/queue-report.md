# The receiver reports its queue

**Problem.** In release 0.5.0 each sender inferred the receiver's queue from its own session's counts ([the window](admission.md)). Testers found it wrong in both directions:
it refused writes beside a backfill (690), after a worker's stall (691) and for a peer without CPU time (777). It admitted an overload by 3,000 tenants (692), by a `send_wait` loop (693),
behind small memory limits (695) and before a worker (778). And it starved `send_wait` (694).

## Options

| Option | Result |
| --- | --- |
| The receiver rejects calls on arrival | Rejected by reasoning. It is exact, but a plain message cannot be rejected, and an accepted call would fail |
| The receiver alone sets every limit | Rejected by reasoning. It cannot see the link or the sender's inbox. A shared count also hides one slow session behind a fast one |
| The receiver tells each session a pacing interval | Rejected by calculation. A tenant with a call every 3.3 s learns it too late: the wait peaks at 1.8 s |
| The receiver stops all senders for the time of its backlog | Rejected by reasoning. 3,000 waiting senders would then resume together, which is 6 s of work |
| The window stays, and the receiver's report supplies what it had guessed, and a limit for many sessions | Kept |

So the window of 0.5.0 is not removed: it still covers the link and the sender's inbox, and a peer of 0.5.0. Its learned delay stays too, because the report cannot tell every
wait for a CPU from a queue (see below). `send_wait` does not share the threshold of `send`. With one threshold, a backfill keeps the window full, and the calls beside it are refused.

## Results

The testers' scripts, one run each, on four cores of a busy machine. The figures of 691, 693 and 694 before the change are the testers'.

| Script | Window alone | With the report |
| --- | --- | --- |
| 690: calls refused | 4,006 of 4,243 | 0 |
| 691: calls refused | 98 to 460 | 0 |
| 692: the wait of clients; of another daemon | 12.9; 7.0 s | 0.33; 0.22 s |
| 693: the wait of accepted messages | 68 s | 0.31 s |
| 694: messages of `send_wait` in a minute | 11 to 23 | 593 |
| 695: admitted p99 | 6.7 s | 1.0 s |

In the simulator, 3 to 300 tenants offered twice the capacity through `call`, `send` or `send_wait`, to a handler or a worker: 36 cases with 8 seeds each, before the fixes of bugs 789 to 796. The goodput was at least 98%.
The admitted p99 from the third second on was at most 972 ms, except for 1,133 ms in one run with 100 tenants.

On real processes, with `seqlink bench` on four cores. The machine was busy, and each is one run. Each cell has the operations completed and refused, and the admitted p99.

| Load | Window alone | With the report |
| --- | --- | --- |
| 60 daemons, client writes, 180,000 a second | In 8 s: 796,085; 645,284; 906 ms | In 4 s: 369,031; 350,921; 940 ms |
| The same, 90,000 a second | In 8 s, three runs: 5,823 to 65,686 refused; 755 to 1,174 ms | In 4 s: 358,959; 1; 461 ms |
| 64 daemons, replicated writes, 256,000 a second for 4 s | 746,987; 278,808; 604 ms | 739,932; 285,863; 478 ms |

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Every delay ends at the release, and the first message's time is the base delay | The simulator passed. But 60 daemons on four cores at three times 60,000 client writes a second had a p99 of 4.4 to 7.5 s, against 0.9 to 1.9 s before | The dispatch counts unless a worker's queue may follow. That alone left 4.4 to 5.5 s. Without the service time in that case, it is 0.9 s |
| A gap counts as base delay once it exceeds twice the queue | A daemon whose loop lacked CPU time kept a p99 of 2 to 6 s, against 0.2 to 1.4 s. With 8 times, a dense mesh still had 1.6 s against 0.6 s | 256 times. Loops that share a CPU run their round at full speed, and so look like the light session of bug 777 |
| Sessions learn the limit from their next message | 300 tenants had a p99 of 1.7 to 3.4 s, because each sent one more while the backlog drained | An overload starts with turns |
| The limit ends once a round is short | It lapsed every 2 s for 10 to 30 tenants: 1.1 to 1.6 s | It lasts while the queue does |
| Turns follow the count of queued sessions | One tenant's 30 backlogs kept a quiet tenant waiting for minutes | Turns end when the wait at the head of a tenant is short |
| The clock is read at every 32nd release after two quick ones | A batch of slow releases looked like one gap, and the rate was four times too high | After 32 quick ones |
| No channel counts as an answer until a report names it | A fast peer never caused a sample, so a sender that was behind on its answers was never refused | All count until then, and again after 1 s |
| The guaranteed share is exempt only up to 8 messages | The simulator's check of P3 failed | The window keeps the exemption. Only the receiver's limit overrides it |

## Costs

- **Packets.** None without a queue: 22,017 and 22,022 segments a second for 12,757 messages.
- **CPU time.** In profiles of 64 daemons, the functions of admission went from 0.12% to 0.59% at 12,800 messages a second, and from 0.47% to 1.17% at 128,000. That was before
  handlers stopped timing their releases without a backlog, which removes the clock, the mutex and the meter from that path. A stream of `send_wait` differs by less than the noise of 30%.
- **A receiver that needs many messages before it confirms one** gets them later from `send_wait`: the limit grows fourfold with each tick of 250 ms, so 20,000 take about 1.3 s. After earlier progress, it grows once a second.
- **A session within its guaranteed share** can now be refused, while many senders overload its peer.

## The simulator's check of the guaranteed share

That check excused every refusal while the product said that it was at its peer's limit, so it could not catch a wrong limit. It now reads the limits from the frames, and excuses one only if its receiver had
a queue within 5 s: it released a message that had waited for half a target, while another one was waiting. With the mutation `receiver_limits_senders_without_a_queue`, 10 of the first 134 seeds fail.

## What remains

- [Bug 776](bug-776-sudden-overload.md), and the open parts of [693](bug-693-send-wait-queues-a-minute.md) and [778](bug-778-plain-messages-before-a-worker.md).
- Later testers found bugs [811](bug-811-send-wait-stalls-after-late-sample.md), [812](bug-812-passed-messages-count-as-a-queue.md), [816](bug-816-slow-worker-is-refused-late.md), [854](bug-854-requests-that-wait-for-credit.md) and [855](bug-855-upgraded-daemons-lose-to-old-ones.md).
- A handler's forwards of plain messages are not limited. `AdmissionKnownIssueTest.ForwardedPlainMessagesKeepWaitsShort` shows it, and no fix was tried.
- Bugs [797](bug-797-many-send-wait-loops.md), [798](bug-798-fast-calls-hide-overload.md) and [801](bug-801-thirty-tenants-before-a-handler.md). The same tester found seven more that are fixed: 789 to 793, 795 and 796.
- By the code, a worker's stall at a channel's very first message counts as its service time until the queue is next empty. `send` then tolerates up to 7 s.
- **A dense overload on shared CPUs may be slower than with the window alone.** With the final code and a busier machine, 60 daemons at 180,000 client writes a second completed 181,000 to 243,000 in 4 s
  (five runs, p99 1.6 to 2.5 s), and the earlier code 260,000 and 361,000 (1.2 and 0.9 s). Those builds also differ in other changes. Without the receiver's limit it was 237,000 and 240,000 (1.6 and 1.5 s).
- Script 691 spends CPU time in its worker, and fails on saturated cores: beside four other scripts on four cores, in 1 of 4 runs before the fixes of bugs 854 and 855, and in 2 of 4 after them. Alone, it passes.
- Bug 703 was not measured at full size with this change.
- The sweep of the session simulator still meets the known gap of a client whose writes alternate between a stuck and a healthy replica: in 3 of its 2,930 seeds below 600,000, and in 2 before.
