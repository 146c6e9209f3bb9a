# A returning monitor discards the last copy of a lost write

Found by the tester of the operator's tools, a model. A monitor was killed 100 ms after a write was confirmed, and a forced recovery gave that
write up. The monitor then returned as a follower, and its log no longer had the write.

## Cause

A fork stopped only a monitor whose commit index it excluded. After a start, that index is the stored one, which lags by one log write.

## Fix

A monitor cannot know which entries beyond its commit index were confirmed, so it assumes that they were. It stops if its log is more recent
than the kept one, and holds data beyond the shared part. A recovering monitor also checks the uncommitted fork of the log that it is about to copy.

A process is exempt only if it still leads those entries or hears their leader when the fork arrives, and was not paused in the last 3 s. That leader
knows what it has confirmed.

A less recent log can hold such a write too, if a lost leader of a still later term committed its suffix. So a monitor also stops when an append or a copy is about to replace
its data at an index that the kept log had not committed at the fork, or when a sync is about to replace a log with data above that index. Messages carry that index for each fork.
Stopping every less recent log with uncommitted data was rejected on paper, because it would stop a mere prefix of the kept log.

The monitors of one command used to start a history each. A late one could cause a second fork, which would now stop the leader that it deposes. So
the command carries one term and time for all of them.

| Option | Outcome |
| --- | --- |
| The commit index from `LAST_BATCH` (argued) | Wrong after a power loss, and on a follower that was killed before it heard of the commit |
| Any excluded entry stops a monitor | `MonitorWithOnlyKeptWritesRejoinsWithoutASync` failed: an isolated leader and its follower hold writes that never committed |
| Only their leader is exempt | The same test failed, for the follower |
| A follower is also exempt if it heard the leader 300 ms after the entries, without a commit | Landed first. The tester of the quorum, a model, lost a write in 3 of 3 runs, by cutting the follower off during a commit of 1 s |
| Every fork counts | 4 of 8,000 `core` seeds stopped a deposed leader of the new history, whose own fork had not committed |

## Test

`ForcedRecoveryScenarioTest.MonitorWithAGivenUpWrite*`, `MonitorWithOnlyAnUncommittedEmptyEntryRejoins` and `MonitorsOfOneCommandStartOneHistory`.
`HistoryScenarioTest.LessRecentLog*` and `DeposedLeaderWhoseWritesWereReplacedBeforeTheRecoveryRejoins` cover the less recent log.
The simulator's `false_conflict` check accepts a stop only for data that the fork did not keep, and not for a leader in office or an abandoned history.

## Cost and limits

A monitor that returns with unconfirmed writes beyond the fork now needs its directory deleted too.

The monitors that take part in the recovery still adopt the most recent log, as the command says, because they are needed for the majority.

## A less recent log that returns before the fork commits

Such a monitor rejoined and discarded its write, because a copy reply carries only committed forks. Recovery now checks the copy against all forks of the provider's probe reply.

Before the new history's first election, no fork exists. The replies then have a term of a later history than their logs, and the monitor checks against the fork that its provider would append.
If that one gives up its data, it copies nothing and probes again, until the real fork decides or the command reaches it. After 10 s it stops as `failed`.

| Option | Outcome |
| --- | --- |
| Stop at once (argued) | Stops a monitor of the command whose request is still in flight, and which the majority needs |
| Wait without a limit (argued) | If the election needs this monitor and every disk answers, `monitor recover` refuses, and no status says why nothing serves |

Tests: `HistoryScenarioTest.LessRecentLogThatReturnsBefore*` and `PendingForkTest`. Without the fix, both scenarios failed, and so did the two unit tests whose replacement is uncommitted.
No message and no check of the simulator changed.

**Cost.** A monitor of the command that restarts before its copy ends has lost the command. If its log has such data, it stops like a returning one.
