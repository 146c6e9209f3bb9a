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
The simulator's `false_conflict` check now accepts the stop of a log that is more recent than the parent of a later history.

## Cost and limits

A monitor that returns with unconfirmed writes beyond the fork now needs its directory deleted too.

By reading, one case still discards a confirmed write that the operator gave up: the returning log is less recent than the kept one, and
only a lost leader of a still later term committed its suffix.
