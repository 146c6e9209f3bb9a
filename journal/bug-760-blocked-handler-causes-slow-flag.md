# Bug 760: a blocked handler got a daemon with two dispatch threads flagged as slow

**Found by** a tester of the fix of bug 674, a model. That fix caused it, and no release has it.

**Symptom.** One handler blocked for 9 s, and the daemon was slow for 15 s from about its return.

**Cause.** The flag needs the daemon's own report, which was assumed to stop with a blocked handler. The other thread's deliveries kept it going.

**Fix.** A daemon sends no response report while a handler has run for a status interval.

Adding the witnesses without a response to the number of requesters was rejected on paper. In bug 674 the daemon answers their earlier calls, so each would count twice, and that flag would be lost.

**Test.** `SlowDaemonTest.BlockedHandlerIsNoSlowness`.

**Cost.** A daemon in which some handler has always run for over 1 s is not flagged as slow, and is no witness of slowness.
