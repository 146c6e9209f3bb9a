# Bug 542: `slow-calls` showed an incoming call as shorter than the calls that it had waited for

An incoming call of 295 ms had waited for outgoing calls of 300 ms. Its arrival had the exact clock, and its end the kernel's coarse one, which lags by up to a tick.
A call just above the threshold could be missed for the same reason.

The coarse clock now only rules out the calls that are at least 20 ms below the threshold, so a fast call costs no more than before. The others read the exact clock.
The start of the handler stays coarse, so up to one tick of the `inbox` stage counts as `handler`.

Test: `OperationsTest.SlowCallIsNotShorterThanItsHandler`.
