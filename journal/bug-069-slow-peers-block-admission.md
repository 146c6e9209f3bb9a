# Bug 69: slow peers limited the others to one write in 6 s

Found by the tester of overload, a model, with one slow replica and with 16 slow clients.

**Cause.** All large messages of a channel waited in one FIFO queue, which moved at the slow peers' rate.

**Fix.** The waiter with the lowest recent delay gets a pass. [The design](backlogs.md) has two variants that failed. A third used only the last sample, and ranked
new sessions at 100 ms: the healthy client still waited 6.7 s once, on CPUs that were 83% busy.

**Test.** `BacklogTest.SlowReplicaDoesNotDelayTheAdmissionOfOtherWrites`.

**Cost.** Up to four messages a second pass an overloaded channel's limit. The recorded stall at 12 times the capacity was not rerun.
