# A monitor of release 0.2.0 leads a new history without a fork

Found by the tester of the clients' histories, a model. A monitor of release 0.2.0 booted while a forced recovery's last empty disk synced, and won the first election. The versions of the lost writes
were then used again: a stale compare-and-set applied, and an earlier watch skipped 48 changes.

## Cause

Only a leader of release 0.3.0 or later appends the fork, and the guard against 0.2.0 ran only while a monitor selected its log. If that monitor booted earlier, the same guard dropped the command
when a monitor probed again after its sync, although `monitor recover` had exited with 0.

## Fix

A candidate of release 0.2.0 gets no pre-vote or vote if its log ends in an earlier history than its term. The monitors of the command are a majority, so it cannot win, and they need not wait for it.
A monitor that has selected a log by the command ignores that release's probe replies, as if their sender were still down.

## Tests

`HistoryReplicaTest.CandidateOfRelease02GetsNoVoteToStartAHistory` and `MonitorOfRelease02CancelsNoRecoveryThatHasSelectedALog` failed before. The tester's script failed at its third attempt before, and
passed 10 of 10 after. The dropped command was reproduced only in the unit test. No cost.
