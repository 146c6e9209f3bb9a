# Bug 666: a daemon that was cut from 15% of the hosts was marked down every 10 s

**Found by** a tester of 0.5.0, a model.

**Symptom.** With 12 of 79 paths cut, the daemon was marked down 4 times in 50 s.

**Cause.** All bad paths counted, but only the good ones of about 16 observers. Once it was down, every peer reported, so it was marked up.

**Fix.** A status has the full count of its peers' hosts, and a path without a report counts as good unless no path is good. See [stable-verdicts.md](stable-verdicts.md), also for the costs.

**Tests.** `ConstantCutTest.HostThatIsCutFromASixthOfManyHostsIsNotMarkedDown` and `TopologySweepTest`.
