# Bug 756: a parallel worker with slow requests falls to 2% of its throughput

Found by a tester, a model, as a regression from the fix of bug 696. With 800 calls in flight that took 0.5 s each, a fully parallel worker completed 20 to 29 a second instead of 1,600.

**Cause.** Release 0.5.0 doubled the limit at each gap of 100 ms, which hid three faults of `ConcurrencyLimit` with slow requests.

1. After a halving, an unchanged delay shows that the requests run in parallel. That test ignored a sample whose longest gap was two thirds of its delay, because a blocked worker has such a gap.
   But the halving itself causes one: nothing is dispatched until the requests fit, and the rest come in a burst. So the halving stayed, and the next one followed.
2. A sample could start while a stall's added requests kept its ticket waiting. Its delay was then up to twice too long.
3. The limit grew by at most 35% for each sample, and by 1% if the gap was three quarters of the delay.

**Fix.** A long gap suggests a blocked worker only if the delay has also risen by a quarter. A sample waits for a stall's added requests as it does after a halving. The limit doubles while requests take over 100 ms without a queue.

A throwaway model ran the class with 600 random parallel workers of 0.12 to 3 s, for 60 request times each. The figures are shares of the possible throughput.

| Version | Whole run: worst, 5th percentile, median | Worst six request times after the first twelve: the same |
| --- | --- | --- |
| Release 0.5.0 | 25%, 81%, 95% | 0%, 73%, 92% |
| With the fix of 696 | 2%, 9%, 81% | 0%, 1%, 81% |
| Now | 60%, 85%, 91% | 24%, 89%, 92% |

**What failed.** Rule 2 alone still fell to 1%, and so did rules 2 and 3. Rules 1 and 3 fell to 5% with random request times. A factor of 4 in rule 3 started faster, but doubled the queue before slow FIFO workers.
The tester suggested keeping a stall's added requests if they take as long as the earlier ones. That was not tried: a FIFO worker of about 30 ms looks the same.

**Cost.** The start is slower than in release 0.5.0, which admitted everything at once and so isolated no tenant. The tester's script gets 291, 1,290 and then 1,465 to 1,597 calls a second, for each 3 s. Release 0.5.0 got 1,333 to 1,600.

**Test.** `TenantIsolationTest.SlowParallelWorkerStaysBusy`. Five of its six cases failed before the fix.
