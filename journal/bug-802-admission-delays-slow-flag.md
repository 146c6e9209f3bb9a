# Bug 802: a slow daemon is flagged late while admission refuses its calls

**Found** by a tester of this release's speed changes. It was a regression, and was never released.

**Symptom.** One of 12 daemons took 40 ms for each call, and admission refused about 90% of the calls to it. It was flagged after 13 to 18 s instead of 4.8 s.

**Cause.** A witness has a response time for a period if its timed call was answered, or waited while later calls were sent. Admission now refuses those later calls for seconds,
until the first backlog has drained. A log of the leader's evidence showed 2 to 11 of 11 witnesses, with gaps of up to 3 s below the required two thirds. Each gap restarted the evidence.

| Attempt | Time to the verdict |
| --- | --- |
| Take response samples of idle sessions too, as before | 14.7 s, so that change was not the cause |
| Let the evidence survive a gap of one period (not built) | The gaps were longer |
| A refused call counts as a later call | 5.6 and 8.1 s |
| Also, a period with refused calls and no time repeats the previous time (the fix) | 4.5 to 5.0 s in four runs |

**Test.** `CallTimingTest.PeriodInWhichAdmissionRefusesEveryCallHasAResponseTime`, and the tester's script.

**Cost.** None for accepted calls. A daemon that has recovered can still be reported as slow by a caller until one of that caller's calls is admitted and answered.
