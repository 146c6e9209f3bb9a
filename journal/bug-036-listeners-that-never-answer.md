# Bug 36: listeners that accept and never answer stayed hidden for about 20 s

**Found by** the simulator, when its author added that fault for a trial. See `path-attribution.md`.

**Cause.** While several peers leave a name query unanswered, each probe waits 8 s, because a failure causes more probes, and those
prevented a cold start on one core from ending. With up to 8 s between probes, that exceeds 15 s.

**Fix.** The probes of neighbors (bug 34) have a nearly fixed rate, so they always end after 1.5 s, with a result of their own. The
leader ignores that result for a daemon that shares CPUs with overloaded ones, so it costs a cold start no epoch. An earlier attempt lacked that condition.

**Tests.** The simulator has the fault again (`mute_listeners`), in its random runs and in `ListenersThatNeverAnswerMakeTheClusterUnhealthy`.
Its listener answers the waiting queries when it recovers. In a first model they stayed unanswered, and 17 of 4,000 seeds then took over 10 s
to become healthy after the fault, because an observer's probe can run for 8 more seconds.

**Under a shortage of CPU,** the leader ignored the neighbors' result, so a daemon without peers never showed. It now does so only if the shortage also delays
the statuses (`ListenersThatNeverAnswerShowInTimeUnderACpuShortage`). For that case, see [the limits of the detector](limits-of-the-detector.md).

**Release 0.5.0** shows such a daemon as [unverified](bug-034-daemon-without-peers.md#release-050-unverified-addresses) within 15 s, whatever delays the statuses (`ListenersThatNeverAnswerShowInTimeAmongStarvedDaemons`).
