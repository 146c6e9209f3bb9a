# Weights and limits of tenants

**Problem.** Tenants had equal turns and nothing else: no weight, no limit, no metric. Their turns for memory came from a search through all waiters for each grant, which was quadratic.
And a tenant whose requests hung could fill the inbox with one message in each of its sessions.

## What a limit does

| Option | Verdict |
| --- | --- |
| A request above the limit waits | Kept only for plain messages, which cannot be refused after their acceptance. For a call, the tenant would see a timeout that names nothing |
| The daemon tells the client, whose `send` then fails with a new code | Rejected by reasoning: a closed loop just above the limit would toggle that state with every reply |
| The library rejects the call, with a reason | Kept. Rejections exist, and a client of release 0.4.0 reads one without its reason |

- **Requests count from their arrival.** Counted from their dispatch, the scheduler would keep a tenant below any limit, and its bytes would wait in the inbox instead.
- **A request stops counting before its reply is sent,** not at its confirmation. Otherwise a client with exactly `max_requests` calls outstanding could be rejected when a worker is preempted between the two.
- **Each channel counts apart.** One count for all channels would let requests that wait for a higher channel keep that channel's messages out.
- **A new client replaces a disconnected one.** Otherwise a client that has crashed would lock its successor out for `session_timeout`.

## Turns

Workers and memory both use start-time fair queuing, in which a turn costs one unit plus one for each 64 KiB, divided by the weight. The memory queue of each `Answer` is ordered by that virtual time,
so a grant needs no search. A daemon's ticket is one unit after the queue's time, which keeps daemons in FIFO order.

One queue for all answers was rejected by reasoning: 900 tenants that retry would each have a turn before a tenant that gets replies.

A tenant borrows inbox memory while it holds less than three times what is free. The factor 1 would stop a single tenant at half of the pool, which is where memory only begins to count as short,
so its stuck clients would block its healthy ones before they could be evicted.

## The limit before a worker

On real processes, a quiet tenant beside 100 noisy sessions had a p99 of 210 ms in one run, and 8.4 ms in the next. The likely cause, which a simulation reproduces: a worker that slows down during a halving looks
parallel, so its delay became the base for 200 samples, and further noise raised it again. A new base now lasts 2 samples, and three times as long each time that it is found again.

Frequent probes showed a second fault: after a halving, Little's law understated a parallel worker's delay, so the limit fell to 8, and the simulated throughput to 1% for about two seconds.
While requests wait, a sample now times one request instead. A probe then costs a fifth of the throughput for 250 ms.

Two halvings in a row were rejected by reasoning: a worker with 8 threads would have to be probed with 2 requests.

Afterwards, three runs on three busy cores gave 12.9 to 14.1 ms. With writes of 1 MiB and a fair worker, one run gave 19.9 ms, against 7.2 ms alone.

Plain messages without replies took no turns, so a tenant could fill a worker's queue with them. They take turns now.

**Tests.** `TenantTest`, `TenantLimitTest` and `test_python_tenants.py`. Every seventh seed of the session simulator has limits, and changes them during its faults.
