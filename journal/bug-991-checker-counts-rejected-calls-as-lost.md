# Bug 991: the checker counts the calls that a drain rejects as lost (open)

**How it showed.** A run that ended with a backlog of call groups reported `lost` and `replica_diverged` beside `undrained`. Six daemons reproduce it: one source of 20,000 writes a second with `failover`, `handler_cpu_us = 1000` and `drain_s = 4`.

**Cause.** No write was lost. After half of its timeout, a daemon's drain rejects calls without running the handler, and a rejection confirms its call. A trace of the source showed that each of those calls ended as rejected or with `session_reset`, and none with a reply.
The checker takes every confirmed message for a delivered one, and the load daemon never sees such a call.

**What is needed.** The receiver's history must record the calls that the library has rejected. Excusing every undelivered call would hide real losses.
The comment of `ResetNotice::last_confirmed` had the same gap, also for a quota's rejections, and now states it.

**Test.** None yet. The error is a false alarm, and needs a drain that takes over 1 s.
