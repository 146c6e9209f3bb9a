# Bugs 812, 813 and 825: messages that others had passed counted as a shared queue

Found by a tester, a model. All three are regressions from [the receiver's report](queue-report.md), and need one peer whose calls a parallel worker answers promptly.

| Bug | Beside that peer | Refused before | Now |
| --- | --- | --- | --- |
| 812 | One session is paused | 2,716 of its 2,800 calls | 0 |
| 813 | 20 sessions have parallel calls of 1.5 s | 1,303 to 1,382 of their 2,800 | 0 |
| 825 | 10 sessions flood a serial worker | 1,485 of the prompt peer's 3,800 | 0 |

**Cause.** A release showed that earlier messages were passed only if its message had found its session's queue empty. The calls of a parallel worker overlap, so none did.
And the meter took the rate of releases for a capacity, although it was only the prompt peer's load.

**Fix.** Each session always has one sampled message, which passes the earlier arrivals when it, or a later one of its session, is released.
No overload starts while such a message has taken no longer than three service times plus half a target, unless tenants wait for their turns.

**What failed.** The sampled message, with a rule that left out the arrivals at a session which most later messages had passed. It sufficed for prompt calls of up to 50 ms.
With 200 ms, 2,725 and 1,389 calls were still refused, because the overload started before anything counted as passed.

**Cost.** In 825, the flood now has only its senders' windows, which exempt the guaranteed share. Its longest call takes 9.5 s in the script, against 4.1 s before and 9.7 s with release 0.5.0, and 24 s in a longer simulation.
That is [bug 798](bug-798-fast-calls-hide-overload.md) with a second worker in place of the handler. One meter cannot describe two queues.

**Tests.** In `AdmissionTest`, these fail without the fix: `StoppedSessionIsNotRefusedBesideAWorkerInUse`, `SlowParallelCallsAreNotRefusedBesideFastOnes`, `SlowParallelCallsAreNotRefusedAmongFastOnesOfTheirSession`
and `FloodOfOneWorkerRefusesNoCallForAnother`. `AdmissionKnownIssueTest.CallsForAnotherWorkerHideNoOverload` is the expected failure.
