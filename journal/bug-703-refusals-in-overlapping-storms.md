# Bug 703: `storm-overlap` has writes refused (open)

Found by a comparison with 0.4.0 on 32 cores, which served all writes within 1 s where 0.5.0 refused 22,911.

**Cause.** The load nearly fills the machine, and the four busiest daemons get less CPU time than their replies need. Admission then refuses for the sender's own lag.

**What changed.** [Send coalescing](send-coalescing.md) lowered the refusals in four of four pairs, by 8 to 62%, and admission now tolerates a backlog of about 1 s.

**What remains.** With all of this release's changes, in runs of 22 s on 32 cores:

| | 0.5.0 | Now |
| --- | --- | --- |
| Refused, two quiet runs | 202,000; 188,000 | 85,000; 46,000 |
| With steal time | 787,000 | 410,000 |

The machine is 87% busy, and the busiest daemon uses 1.05 cores. Outside the faults, the p50 of `peak` is 30 to 70 ms, and its admitted p99 is 0.9 s. 0.4.0 was not run on these hosts.

**Who refuses,** by reading: the library decides. The load generator drops an operation if `Session::is_overloaded` is true, or if it has 20,000 queued for one peer, which no peer's rate reaches in these runs.
Some refusals, in 375 sessions, fall outside the faults. A likely reason, not measured: a session that a fault has limited aims at 150 ms again, and stays limited until it has had no refusal for 1 s.
The application's lock, a hold and the waits for a CPU can together exceed that target.

The outcome depends on the machine's speed, and has no deterministic test.
