# Bug 85: after three short pauses, an unplugged daemon stayed up for 60 s

**Found by** the testers of the cluster library and of client histories, both models, after a reader of the project's history had suspected it.

**Cause.** A late status counted as a shortage of CPU, also if the process had been stopped.

**Fix.** It counts only if the agent's thread has also waited 100 ms on a run queue since the previous status. If the kernel has no
`schedstat`, lateness counts as before: a false mark-down is worse than a late one.

**A regression beside it.** Since the fix of bug 38, a busy event loop also reports a shortage. In the audit's `storm` on 2 cores, 9
paused daemons then stayed up. A status now says whether the shortage has delayed the statuses themselves. Only then does it excuse silence.

**Tests.** `ShortPausesDoNotDelayALaterMarkDown`, `CpuShortageWithTimelyStatusesExcusesASlowPathAndNoSilence` and `OverloadDetectorTest`.
The simulator tells starvation from a pause now. Its bound of 10 s became 70 s for every daemon after any report of overload. It now
depends on the injected starvation, of that daemon or of two others, and ends with it.

**A false mark-down beside it.** After an unrelated change had shifted its random numbers, `DaemonsThatWaitLongForACpuStayUpAndADeadOneDoesNot` failed on
seed 4. Three waits of up to 15 s do not fit in the window of 15 s, so the daemons that waited longest reported no shortage. Each second of a wait now counts.
