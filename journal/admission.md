# Admission by delay, and tenants

This is the window of release 0.5.0. Release 0.5.1 adds [the receiver's report](queue-report.md) to it.

**Problem.** Memory limits let small messages queue for 20 s ([bug 70](bug-070-starvation.md), [bug 119](bug-119-many-senders-defeat-admission.md), and bug 202: client writes at
twice the capacity lost two thirds of their goodput). A tenant with 100 sessions put 6,400 requests before a FIFO worker.

**The memory rules stay.** Replacing them needs a million seeds for each attempt, which is most of a CPU hour. Delay and tenants were added beside them. [Reserved replies](limits-of-memory.md#reserved-replies) are not built.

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

## The window on real processes

Traces of single sessions, with 60 daemons on three cores, showed why the waits were several times those of the model:

| Finding | Change |
| --- | --- |
| A long round lost its batching, so rounds took 2 s | [Bug 202](bug-202-client-writes-collapse.md) |
| A sample could start on a message that had already waited. It then looked timely, and opened a capped window | A sample starts only with a new message |
| The backlog ended at the primary's dispatch, so half of a client write's queues did not count | The limit counts unconfirmed messages. The delay still ends at the dispatch |
| The limit fell only with the sample after the first refusal | That refusal cuts it by the measured delay |
| One short sample doubled the limit, and a round's time varies from 5 to 500 ms | It grows by at most a quarter |
| The load daemon queued the first refused request of each window | `is_overloaded` predicts a refusal |

These were not measured apart. In the model, the later p99 of client writes fell from 840 and 878 ms to 539 and 636 ms. On three cores of a busy machine, in single runs:

| Workload | Load | Admitted p99 from second 1, ms | From second 5 | Goodput from second 5, 1/s |
| --- | --- | --- | --- | --- |
| Client writes | 0.8 times | 361, none refused | | |
| | 2 times | 2,080 (8,456 before) | 856 | 44,700 |
| | 4 times | 2,349 | 956 | 43,300 |
| Replicated writes | 0.8 times | 185, none refused | | |
| | 2 times | 789 | | |
| | 4 times | 3,557 (4,966 before) | 453 | 83,200 |

A later build gave 2,819 and 3,288 ms for client writes from second 1, and 671 and 2,684 ms for replicated writes. After 3 s of four times the capacity, client writes were refused for two more seconds,
and the p99 of the third was 180 ms, against 39 ms before the overload.

The capacity rises with the delay, because batches grow: client writes reach 42,000 a second at a p99 of 0.55 s, and 54,000 at 1.5 s. The table takes 48,000 and 80,000.

What failed:

- A cap of 4 messages above the backlog, instead of 8, refused 70 and 560 writes at 0.8 times.
- Counting the calls that wait for a stuck replica refused the next burst of their session. Overtaken calls do not count, and an idle window opens.
- The length of the loop's own round was considered as a signal. Just below the capacity, the rounds of single processes reach 450 ms, so it cannot tell overload from the kernel's scheduling.

## The start of a sudden overload

**This misses the aim of 1 s.** A trace of 60 daemons at four times their capacity showed why. A source on the dispatch thread starts what is due once in each round, so each round is four times as long as the last.
The first late sample came after 0.5 s, with 12 to 16 writes in each of 3,540 sessions, which is already over a second of work. The margin of 8 above that count then admitted as much again.

Client writes on four cores, with all 32 busy, so that the capacity was about 48,000 a second. Two runs each; admitted p99 from second 1, in ms:

| Cap | 2.5 times | 5 times | Refused at the capacity |
| --- | --- | --- | --- |
| Margin 8, enforced at twice the target | 2,819; 1,544 | 3,691; 3,288 | 4,675; 9 |
| Margin 8, with the tolerance of bug 520 | 2,013; 1,913 | 4,161; 2,751 | 1,449; 0 |
| No margin once a sample takes 375 ms | 1,778; 1,376 | 1,812; 3,490 | 5,553; 2,417 |
| And a margin of 4 before that | 2,349; 1,107 | 2,416; 2,684 | 11,454; 5,586 |
| And samples from 4 messages on | 1,242; 1,275 | 1,409; 1,879 | 17,516; 1,753 |

Each step trades refusals near the capacity for the first waits. The margin now falls with the sample's age, from 8 to 2 at four times the target, which lies between the second and third rows.

| Rejected by reasoning | Why |
| --- | --- |
| Refuse a large batch before any sample is late | It would also refuse the burst that follows a short stall, at any load |
| One window for the whole process | Its counts would need no margin. But the first late sample still comes after the second round, and a load just below the capacity looks the same until then |

### The figures that remain

`client-write-4.toml` and `small-writes-4.toml` ran on four cores of a quiet machine, four at a time, on three seeds. The capacity is about 60,000 and 105,000 writes a second, and rises with the delay.
These runs precede the second condition of rule 3 in [bug 520](bug-520-refusals-without-a-queue.md), which lowered the p99 from second 5 on.

| Load | Offered, 1/s | Goodput from second 1 | Admitted p99 from second 1, ms | Goodput from second 5 | p99 from second 5, ms |
| --- | --- | --- | --- | --- | --- |
| Client writes | 45,000 | All | 226 to 386 | | |
| | 120,000 | 45,600 to 84,600 | 956 to 1,946 | 70,500 to 84,300 | 956 to 1,107 |
| | 240,000 | 47,500 to 85,400 | 1,007 to 2,282 | 58,100 to 85,400 | 973 to 1,040 |
| Replicated writes | 83,000 | All | 107 to 206 | | |
| | 224,000 | 128,200 to 183,100 | 872 to 1,023 | 116,400 to 164,400 | 1,107 to 1,443 |
| | 448,000 | 106,300 to 174,400 | 990 to 1,644 | 129,300 to 172,400 | 856 to 1,040 |

After 3 s at four times the capacity, both refused writes for one more second, and the p99 of the next was normal.
The final code ran once at each load on a busy machine. From second 5, client writes had a p99 of 990 and 1,023 ms, and replicated writes 654 and 570 ms. From second 1 at twice the capacity, they had 1,023 and 923 ms.
In an earlier run, while compilers took most of that machine, the first waits reached 7 s.

Client writes stay near 1 s however low the limit is. Each of the 3,540 sessions keeps its guaranteed share of 6 writes, and 21,000 writes are a mean wait of about 0.4 s.

A delay with another cause than a queue is the subject of [bug 520](bug-520-refusals-without-a-queue.md), which also changed when the first message is refused.

## Requests in progress

With 30 noisy sessions and a FIFO worker of 250 us, the quiet tenant's simulated p99 is 7.3 ms, and the worker is always busy.

- Timing the newest request collapsed a parallel worker of 100 ms to 5% of its throughput, and halved a group commit's, because a sample could end within one batch of releases.
  A sample now lasts until a request that follows its start is released.
- With a fair worker, the quiet tenant waited 60 ms for the count to fall. Letting a tenant without requests pass gave 10 to 15 ms.
- Daemons are not scheduled: each has one session, and their requests would pay for shared counters.
