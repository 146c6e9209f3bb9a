# Tenants at the monitors

## Problem

Admission counted requests and their bytes. One tenant's small requests could cost every monitor 64 MiB of reads each ([682](bug-682-refused-prefix-deletes.md)), or hold all read lanes ([684](bug-684-lists-delay-reads.md)).

## Writes

The log is applied in order, so fairness has to come before it.

| Option | Verdict |
| --- | --- |
| Make a refused prefix delete cheap, by the index of large values | That index has no sizes, and 10,000 small values cost as much. Not built |
| Charge the measured time of the apply | The first burst is in the log before any measurement. Not built |
| Try each transaction on the leader first | It moves the 64 MiB to the read lanes, and one that passes costs twice. Kept only for a tenant that has just exceeded its bytes ([745](bug-745-refused-writes-enter-log.md)), and only for writes without reads |
| Bound what the logged transactions may read, by their limits, and let the others take turns | Kept |

A transaction with a prefix delete counts 64 MiB, and one with a get 1 MiB. The bound is 192 MiB. The queue is start-time fair, so a quiet tenant waits for one item of each other.

## Reads

The same queue orders the reads that find no free lane. A list counts as 8 gets, and a batch holds 64. Reads that find a free lane pass no queue.

## Measurements

The testers' scripts, on 4 shared cores, one run each. The earlier figures are the testers'.

| Case | 0.5.0 | Now |
| --- | --- | --- |
| Six calls after 2,000 refused prefix deletes | Time out for 29 to 38 s | Under 0.1 s in all |
| A killed daemon is down, after those and a failover | 20 to 30 s | 0.8 s |
| The slowest get beside 16,000 lists | Over 10 s | 0.08 s |

With 256 requests in flight, `monitor_benchmark --scenario throughput` shows no difference beyond the noise of a heavily loaded machine. These are three alternating runs, in thousands a second.

| Operation | 0.5.0 | Now |
| --- | --- | --- |
| Reads | 78, 49, 128 | 58, 62, 113 |
| Writes | 23, 21, 23 | 22, 20, 27 |
| Transactions | 18, 16, 19 | 19, 17, 17 |

## What remains

- A condition or a put on a large value that is not in the cache of summaries reads that value, and takes no turn.
- Writes of one or two keys share one limit, without turns between tenants. Larger transactions [take turns](bug-809-many-puts-fill-the-apply-queue.md).
- A tenant's accepted writes fill the log as well as its refused ones did.
