# Bug 919: a 1 s pause of the monitors ended thousands of a busy process's leases

**Symptom.** One process on one CPU held 9,000 leases with a TTL of 3 s. After a 1 s pause of all monitors, 706, 3,428 and 5,734 of them ended in three runs.

**Cause.** Each late renewal adds a request to every monitor, and the router scanned all such requests after every event. That took the CPU time that the renewals needed
after the pause, so more became late.

**Fix.** Each monitor's link indexes its unsent requests and its deadlines, so no event visits an outstanding request. No lease ended in three runs, which alternated with those above.
A prototype that sent no hedges while the leader answers still lost 573 to 2,068.

The 10 ms tick went too: a client that only awaits responses sleeps until its next deadline. 256 clients that write 1 KiB, on four CPUs with five monitors and beside other work:

| Three runs each | 0.5.1 | Now |
| --- | ---: | ---: |
| Writes/s | 6,900 to 8,800 | 10,800 to 11,400 |
| Client's CPU time for a write | 151 to 191 µs | 78 to 86 µs |

**Test.** `RequestRouterTest.CostOfARequestDoesNotGrowWithThoseOutstandingAtSingleMonitors`.
