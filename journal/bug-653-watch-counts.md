# Watches counted twice, and outlived their client

Found by a tester of 0.5.0, a model.

## Cause

The report of a client's count lacked its ID, so the leader kept it beside the earlier one. The counts that a follower had forwarded ended only with its session, which a crash does not reset.

## Fix

The report has the ID. For a client of 0.5.0, the leader uses the session's previous one. It drops a follower's counts when that disconnects, and the follower's clients report again.

## Test

`RequestRouterTest.ReportOfTheWatchCountNamesItsClient` and `AdmissionTest.WatchesOfAFollowerThatStaysDownLeaveTheQuota`.

## Cost

None.
