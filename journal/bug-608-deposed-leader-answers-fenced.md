# A deposed leader answered `fenced` after the removal of the fence

Found by a tester of 0.5.0, a model. For 2.6 s, each write failed although the blocklist was empty.

## Cause

The leader refused from its own map, without a read index. Renewals, the quota of watches and the check of a monitor's membership did the same.

## Fix

`ClientService::confirm_refusal` repeats any such check after a read index, and otherwise lets the client retry. A renewal is also checked at its confirmation,
because a new leader's map can lack the fence at its arrival.

The first version turned the refusal into `outcome_unknown`: the client left the isolated leader while that still held its attempt, and the successor
refused the next one. An isolated leader now fails those attempts before it answers the probe that sends the client away.

## Test

`AdmissionTest.DeposedLeaderDoesNotAnswerFenced`, `DeposedLeaderDoesNotRefuseAWatchForItsQuota` and `IsolatedLeaderAnswersAFencedWriteBeforeItSendsTheClientAway`.

The simulator's `fence` subject checks `fenced_after_removal`. With removals at random times, 1,500 seeds missed the bug. It now removes a fence whenever two monitors lead,
and seed 63 shows it.

## Cost

A refusal takes a round trip between the monitors. If the leader crashes during it, the client reports `outcome_unknown`.
