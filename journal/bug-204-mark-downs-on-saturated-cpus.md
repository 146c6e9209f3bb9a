# Bug 204: running daemons were marked down during a boot on saturated CPUs

**Found by** a model that booted 2,400 daemons on three CPUs.

**Symptom.** The leader marked 58 running daemons down for `silence`, despite its rule for a shortage of CPU. Starting 1,200 daemons on one CPU shows it too, in four of five runs.

**Wrong guess.** A daemon that has not seen its own boot reports no shortage, so many of those could dilute the quarter that the leader needs. A counter on the leader showed at most two at a time.

**Cause.** The rule assumed that a shortage delays all daemons a little before it silences any. The scheduler does the opposite. With about 1,100 daemons started:

| Measure | Value |
| --- | --- |
| Daemons without a status for 3 s | 485 |
| Daemons whose last status reported a shortage | 49, or 4% |
| Median wait for a CPU, of the busier half of the event loops | 85 ms a second, in 4 waits |
| The same as a multiple of their run time | 340 to 390 |

So the daemons that ran were hardly ever 200 ms late, and the others waited for tens of seconds without any warning. Only those could have reported the shortage.

## Options

| Signal | Result |
| --- | --- |
| Any two daemons' lateness, in place of a quarter | Rejected. One overloaded host would delay every mark-down in the cluster to 60 s |
| The run queues in `/proc/schedstat` | The test kernel does not have that file |
| `/proc/pressure/cpu`, or the load average | Rejected. Both include CPUs that the daemon may not use |
| The status thread's wait, as a multiple of its run time | Chosen. It follows the number of runnable threads, and a thread that is on time can measure it |

That multiple was 16 with 3 runnable loops, 65 with 46, and 274 with 229. It passed 200 about 20 s before the first mark-down. A multiple of 200, with a wait of at least 50 ms, now counts like a late status.
The leader also leaves silent daemons out of the quarter, because their last status can precede the shortage.

## Results

Each run lasted 130 to 150 s on one shared CPU, and none started all 1,200 daemons. The log has a rate limit, so its counts are lower bounds.

| Release | Daemons started | Mark-downs in the log |
| --- | --- | --- |
| 0.4.0, two runs | 1,038 and 953 | Over 200 in each |
| With the fix, alternating with those, and one earlier run | 924 and 932; not counted in the third | 0 in each |

Fewer daemons started with the fix. The cause was not isolated: that build also has other changes, among them the daemons' probes of themselves.

An ordinary overload must not trigger the rule, because it delays a mark-down to 60 s. With 8 daemons beside 4, 16, 32 and 64 busy loops on one CPU, a paused daemon was down after 6.9, 7.3, 7.7 and 7.0 s.
Release 0.4.0 took 7.0 and 7.7 s for the last two.

**Tests.** `DaemonsWhoseFirstWaitForACpuIsLongStayUpIfTheOthersSeeALongRunQueue`, `RunQueueOfABusyHostDelaysNoMarkDown` and `TimelyThreadIsStarvedOnlyOnARunQueueOfHundreds`.
