# Bug 788: a call from an application loop's own event delayed its probe

Found by a tester of this release's speed changes. With `application_loops`, a paused peer of a single caller was flagged after up to 0.48 s, instead of 0.25 s.

**Cause.** A loop had stopped scanning for the probe timers that its own thread starts, because it sees those before it sleeps. But an application's thread also starts them after
`process_events` has armed the descriptor. Their first scan then came with the next tick.

**Fix.** After each round, that thread counts as another one. A busy application loop therefore scans as often as in 0.5.0.

**Test.** `ProbeTimersTest.ScansContinueWhileTheDetachedPollingThreadStartsWaits`.
