# Bug 701: a tenant's share follows its session count, not its weight

Found by two testers of 0.5.0, both models. It had two forms.

## Handlers that answer directly

Beside 200 sessions of another tenant, an equal tenant with one session got 0.5% of the answers, and waited 3.7 s.

**Cause.** `RequestScheduler` limits only a worker's queue. A shard gave each link a turn, and a round served all links before it read again.

**Fix.** Once a shard has served two tenants, a `TenantTurnQueue` orders the turns of its clients, and charges each tenant the measured time. Those turns can outlast a round,
so another tenant's message is read within about 5 ms. The script gets 50.4%. A shard with one tenant or none runs the earlier code.

| Rejected by reasoning | Why |
| --- | --- |
| Handlers take the scheduler's tickets too, so that there is one scheduler | A handler's capacity belongs to one shard, and the tickets to the peer group. Each message would need a mutex and a wakeup |
| Start-time fair queuing alone | The virtual time stands still while tenants with one request arrive. With 3,000 of them, a second request would wait for all |
| Fair queuing with a virtual time that advances steadily | A quiet tenant would wait for half a round of the busy ones |
| Each tenant is one source among the daemons | 1,000 clients with one certificate would get 1% of a loop beside 100 busy daemons |

**Limits.** Each shard divides its own time, so a tenant with one session can use only one shard. A turn is charged at most 10 ms, so handlers that take longer share by turns, not by time.

## Workers

A tenant of weight 20 with one session got 10% of the replies beside 20 others, instead of 50%.

**Cause.** A session leaves the scheduler's queue between a grant and its dispatch. Each other tenant was then first in turn, and passed the limit because none of its requests counted.

**Fix.** Only a tenant that has no request in progress and none waiting passes the limit. A tenant that has missed turns takes them up to twice the limit. The script gets 49%.

Tenants with one call each would then keep the count above the limit, and starve every backlog. So each such pass also admits the first waiter, unless that one is ahead in virtual time.
Admitting it always was rejected by reasoning: one flood would get half beside 20 equal tenants.

**What failed.** This alone raised the p99 of `TwiceTheCapacityTest` with 100 tenants to 2.3 s, because more messages overtook the backlogs. That is the cause of [bug 801](bug-801-thirty-tenants-before-a-handler.md).

**Cost.** Beside tenants that each keep one call outstanding, a tenant with a high weight gets about half at most.
A session still takes one grant at a time, so its share needs a loop with CPU time. The script got 49 or 50% in four runs, and 34% in one that shared its four cores with two other scripts.

## CPU time

64 clients, or 8 daemons, made calls of 100 bytes to a daemon on two cores. The machine's load average was 60 to 650, and three alternating runs of the old and new builds varied by up to twelve times, which shows no difference either way.
So these are the shares of the new functions in one profile of the daemon each, with about 3,000 samples. They omit what is inlined elsewhere.

| Tenants | Handler | Worker |
| --- | ---: | ---: |
| None | 0.1% | |
| One | 0.3% | 0.4% |
| 64 | 1.4% | 1.0% |

A tester measured about 5% fewer calls with handlers of 1 ms, in four pairs of runs, before the fix of [bug 830](bug-830-quiet-tenant-waits-for-busy-ones.md). Beside 100 tenants with closed loops, their own p99 rose from 1.5 to 2.2 s.

## Tests

`TenantShareTest` runs a messenger, and `TenantTurnQueueTest` the queue. In `TenantIsolationTest`, `TenantWithOneSessionGetsItsWeight` got 6% before.
`TenantsShareAHandlerEquallyWhateverTheirSessionCounts` got 3%. Its simulated loop now uses the `TenantTurnQueue`, as a shard does.
