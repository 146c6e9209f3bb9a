# Bug 412: a daemon was stalled after a pause of about 4 s

**Symptom.** In 1 of 24 runs, a daemon that had resumed was marked `stalled`, cause `network`, 0.7 s after its flag had ended.

**Wrong guess.** The pause had raised the round-trip time, so that the path counted as slow, which skips the hysteresis. But the kernel of a paused process still acknowledges.

**Cause.** A probe of its address failed while the peer still counted as heard, which started the hysteresis of 2.5 s. The path was then only overdue, which keeps that timer
running. When the daemon resumed, the old failure counted again, before the next probe had ended. A new connection already made such a failure outdated, but a short pause needs none.

**Fix.** The arrival of an overdue frame does so too. Test: `ReturnTest.AddressProbesThatFailedDuringAPauseDoNotStallTheDaemon`.
