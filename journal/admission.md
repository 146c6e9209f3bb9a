# Admission by delay, and tenants

**Problem.** Memory limits let small messages queue for 20 s ([bug 70](bug-070-starvation.md), [bug 119](bug-119-many-senders-defeat-admission.md), and bug 202: client writes at
twice the capacity lost two thirds of their goodput). A tenant with 100 sessions put 6,400 requests before a FIFO worker.

**The memory rules stay.** Replacing them needs a million seeds for each attempt, which is most of a CPU hour. Delay and tenants were added beside them. Reserved replies are not built.

## The window

| Option | Result |
| --- | --- |
| The receiver grants less credit | Rejected by reasoning: credit cannot tell new work from replies, so answers would queue at their sender |
| A window on unconfirmed messages | Rejected by reasoning: a confirmation includes the worker's time, and waits for stalled replicas |
| A window on undispatched messages, which includes the sender's own inbox | Kept. It needs two frames, and no shared state |

In the simulator's CPU model (`overload_test.cc`), 12 daemons on one core, client writes, with a capacity of 3,502 a second:

| Variant | Load | Goodput | p99 in the first 4 s; later, ms |
| --- | --- | --- | --- |
| No window | 2 times | 2,707 | 4,046 over 6 s |
| Target 200 ms | 4 times | 3,712 | 2,860; 1,296 |
| Target 150 ms (kept) | 2 times | 3,683 | 1,697; 840 |
| | 4 times | 3,690 | 2,485; 878 |
| Target 100 ms | 4 times | 3,602 | 2,086; 780. It refused 3 echo messages at 0.8 times |

Wrong guesses, from single runs of 60 to 64 daemons on four shared cores:

- Refusing as soon as the cap was reached dropped 12 of 320,000 writes below the capacity. Requiring twice the target first dropped none.
- The limit grew after a fixed second without progress. Loops that got only 2.6 cores then collapsed, with waits of 17 to 31 s, probably because their rounds took longer than that.
  The timeout now follows the last delay.
- Each dispatch completed at least a quarter of a message, and a client write has six dispatches. Lowering that to 1/32 alone did not shorten the waits.

**Open.** What is admitted before the first late sample cannot be told from a burst, so a sudden overload makes those client writes wait for several seconds.

## Requests in progress

With 30 noisy sessions and a FIFO worker of 250 us, the quiet tenant's simulated p99 is 7.3 ms, and the worker is always busy.

- Timing the newest request collapsed a parallel worker of 100 ms to 5% of its throughput, and halved a group commit's, because a sample could end within one batch of releases.
  A sample now lasts until a request that follows its start is released.
- With a fair worker, the quiet tenant waited 60 ms for the count to fall. Letting a tenant without requests pass gave 10 to 15 ms.
- Daemons are not scheduled: each has one session, and their requests would pay for shared counters.
