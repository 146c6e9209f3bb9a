# Bug 420: boots waited for the debt of urgent epochs

**Found by** a run of 5,928 daemons on 494 machines, in which 25 machines lost power.

**Symptom.** 14,252 sessions reconnected after 10 to 13.1 s.

**Cause.** The suspect was the handshakes, but the histories show idle machines. The restarted daemons had the map after 1 s, and then no epoch was committed for 5.7 s.
The leader limits the rate of epochs, to one in 0.6 s at that size. Those of crashes and flags are exempt, but each still added its interval to the budget's debt, without a bound.
So after the many small epochs of the power loss, every boot waited until that debt was paid.

**Fix.** The debt never exceeds the burst, so an ordinary change waits for at most one interval.

**Test.** `MapServiceTest.BootAfterManyCrashesWaitsForOneEpochIntervalAtMost`.

After their join, 12 daemons on two cores connected their 2,400 sessions in about 5.5 s, and in 7.3 s on the slowest machines, at full CPU load.
