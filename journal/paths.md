# Paths: leaving a bad network path within 20 ms

## The problem

With both ends alive, one dead path of eight delayed replicated writes by 4 to 6 s in release 0.5.1, and a dead host by 0.13 s ([bug 926](bug-926-one-bad-path-delays-writes.md)).
Three rules in two layers replaced a connection, and the earliest after 3.5 s. One of them was outside the simulator.

A prototype had shown [four rules](../docs/internals/sessions.md#paths), and what each gains by itself. These are its figures: the worst second's p99 in ms, with 24 daemons on two cores.

| Rules | 1 path of 8 is dead | It loses 30% | 1% loss everywhere | 200 replies through a shallow queue |
| --- | --- | --- | --- | --- |
| None (0.5.1) | 5,771-6,040 | 6,308-6,979 | 53-115 | 874-1,416 |
| 1: a minimum retransmission timeout of 8 ms | 3,892-5,906 | 1,611-2,684 | 24-67 | 241-316 |
| 2: dial beside unacknowledged bytes | 4,563-4,966 | | | |
| 3: repeat a connect from a new port | 4,027 | | | |
| 2 and 3, with a timeout of 60 ms | 75-82 | 445-2,112 | 47-78 | 702-721 |
| All | 29-32 | 42-50 | 23-24 | 296-508 |

Two simpler rules had collapsed. A dial after a missing *frame* made thousands of replacements beside a paused host or saturated CPUs. Without rule 4, the backoff, a congested link did not drain.

## Where the product differs from the prototype

**Only writes that expect an answer are watched.** The prototype sampled TCP after every write, which cost 4% of the CPU time on sparse sessions and 7% when idle.
Now an answer that confirms everything stops the timer, and each confirmation moves a busy session's watch to its next write. So a healthy session takes no sample.
The timers are those of the probes, which already had to be cheap to stop. The price: a reply that is lost after its request was acknowledged waits for the requester's next request or probe.
The 200 repliers of an incast no longer dial either.

**The host is asked for a sample, and does not push one.** Only the `Path` knows when a sample is worth its two system calls. `AckWatch` and `decide_replacement` take it as a value.
Admission still asks the host for the round trip by itself, because it does so during a write, which a sample would wait for.

**The time of a write is taken after its system call.** Otherwise a thread that is preempted between the two sees a stall that the network never had.
For the same reason, bytes that a sample shows and no write has recorded count as new.

**The first connect stays open** beside the latest one. So a wrong guess of the round trip costs packets, and never delays a connect. A peer can need three descriptors now, not two.

**The peer's ACK delay is a handshake parameter.** The prototype replaced 8 to 24 connections of a half-upgraded cluster without any fault. Now three such runs replaced none.
They retransmit about 1% of their segments needlessly. Raising the retransmission timeout toward such peers would avoid that, and was not built.
On a kernel without `TCP_RTO_MIN_US`, the parameter is the connection's current timeout, so the route setting needs no configuration in seqlink.

## A congested link

The link of one host carries 85% of its load, behind a queue of 17 ms. The figures are from four shared cores.

| Variant | Replacements | p99 with BBR, ms | With CUBIC |
| --- | --- | --- | --- |
| 0.5.1 | 0-9 | 5,369-6,308 | 6,174 |
| The four rules as in the prototype | 230-240 | 7,516-7,919 | |
| The timeout grows by 16 times the queueing delay, above the connection's own minimum | 225 | 8,456 | |
| The old connection is reset, and the backoff falls one step at a time | 175-185 | 5,234 | 8,321 |
| That with rule 1 alone | 1 | 3,221 | |
| That without rule 1 | 215 | 6,577 | |
| The queueing delay counts from the minimum of all the peer's connections (chosen) | 65-85 | 3,691-4,966 | 4,161-5,369 |
| The peer's replacements count for the backoff too | 62-64 | 4,429 | 3,423-5,100 |

The first guess was that the short retransmission timeout causes the loss. It helps instead, and the replacements do the harm: each discards what the peer had received out of order, and starts with a full window.
`ss` also showed each replaced socket retransmitting its 200 KB beside their own replay, so it is now reset. The queueing term seemed useless until a log of the samples showed why:
a replacement never sees an empty queue, so its own minimum includes the queue. The last row gains no more than the noise, and was left out.

The simulator's replay over a shallow queue made about 70 replacements. A connection whose replay is limited now keeps the timeout of 3.5 s.
One seed still replaced a connection that had finished its replay before the others. So that timeout lasts for the 2 minutes that any replay may take, in which a dead path costs as much as in 0.5.1.

Replacements also hid an overloaded link from the failure detector. A new connection has little credit, and a wait for credit counted as the peer's application being slow, which restarts `confirmation_stall`.
It no longer does while the socket has a backlog.

## An outage is no bad path

The first version repeated each connect about 35 times. That was harmless with 24 daemons, but with 400 and a cut between zones, the survivors' p99 rose from 256 to 3,020 ms.
A bad path fails a part of the connects and an outage all, so successes now refill a budget for each process. With 90 daemons and 900 cut sessions:

| Variant | Additional cores in the cut's first 3 s |
| --- | --- |
| 0.5.1 | 0.0 |
| No budget | 0.9-1.2 |
| A budget, and three free repetitions for each dial | 0.3-0.4 |
| Only the budget (chosen) | 0.2-0.3 |

Without the free repetitions, a bad path that begins during an outage of many other peers costs 40 ms for each further try. The simulator does not model the budget.

## Results

The worst second's p99 in ms, with 24 daemons on four idle cores, fixed replicas, an MTU of 1,500 and BBR. Each range covers three alternating runs.

| Fault | 0.5.1 | Now | Target |
| --- | --- | --- | --- |
| 1 path of 8 is dead | 5,906-6,040 | 22-23 | 50 |
| The same with CUBIC; with client writes | | 22-23; 22-25 | 50 |
| The same with `TCP_RTO_MIN_US` refused, and the manual's route setting | | 26-28 | 50 |
| 1 of 4 is dead | | 26 | 50 |
| 1 of 8 loses 5% | | 17-20 | 50 |
| 1 of 8 loses 30%; with CUBIC | 4,563-6,174 | 41-**51**; 44-48 | 50 |
| One of two uplinks is lost | 6,040-8,187 | 22-23 | 50 |
| A firewall forgets | 3,624-3,758 | 22-23 | 50 |
| 1% loss everywhere; then a host fails | | 20-21; 115-130 | 25; 150 |
| Outages of up to 500 ms | 839-856 | 495-512 | 705 |
| 200 peers answer through a shallow queue | 704-1,516 | **260-341** | 220 |
| A paused host | 109-132 | 107-130 | No worse |
| Delay spikes | 411-470 | 428-453 | No worse |

No healthy daemon was flagged, against up to 6 with 0.5.1. The delay spikes replace 22 to 24 of 240 connections, which 0.5.1 keeps. The incast loses 47% of its packets, and only grants by the receiver would avoid that.
The older kernel was imitated by refusing the socket option, so the route's effect on Linux 6.1 itself is not measured.

With 400 daemons on 32 cores, `workloads/bad-paths.toml` flagged no daemon and refused nothing. Its four faults gave 9 to 44 ms in one run. A second run, whose machine often waited for its host's CPUs, gave **39 to 604 ms**.
On the lossy path, single writes took 1.7 s in both, probably after several replacements in a row had met that path again.

Single runs on busy cores gave these:

- An outage of 1.5 s with 200 dialers: 1,711 ms. Without the socket option and the route setting, a dead path: 73 ms.
- Saturated CPUs: 5,637 ms and 10 replacements, against 5,369 ms.
- A dead path in a half-upgraded cluster: 3,557 ms, because two daemons of 0.5.1 still wait for each other.
- An idle daemon used 1.8 to 2.0 ms of CPU time a second, against 1.7 to 2.0 before this change (three runs each).

## Keeping the fault visible

After 20 ms, nothing would show a bad path any more. A process counts a replacement only when the new connection works while the old one is still stalled, so a dead host counts for nothing.
The counts travel in the daemons' statuses, and the leader sums them by pair of hosts. They change no verdict and no exit status: the cluster serves, and no process is at fault.
Clients export the same series, but send no status. The alert needs 10 replacements in 10 minutes, because ordinary loss causes a few.
