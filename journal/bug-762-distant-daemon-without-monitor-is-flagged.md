# Bug 762: a distant daemon with few peers was flagged while it only lacked a monitor

**Found by** a tester of the fixes of bugs 672 and 721, a model. They caused it, and no release has it.

**Symptom.** A daemon with a round-trip time of 150 ms and one peer was cut from the monitors only. It was flagged again and again.

**Cause.** Its neighbors' connects had the cluster's median timeout of 100 ms, whatever the path.

**Fix.** `AddressProber` keeps the round-trip time of every connect, not only of long ones. An inquiry waits for four of those, as the probe of an observed peer does, or for 1.5 s without a measurement.

**Tests.** The three `AddressProberTest.Inquiry` tests.

**Cost.** One `getsockopt` for each probe. A neighbor that has neither a session with the daemon nor a recent probe of it is a witness only after 1.5 s.
