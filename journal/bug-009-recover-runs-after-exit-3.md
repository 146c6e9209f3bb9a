# `monitor recover` runs after it has reported no effect

Found by the tester of the operator's tools, a model. The command exited with 3 because a monitor was paused. When that monitor resumed, the
cluster forked, and lost 50 of 50 confirmed writes that a returning monitor held.

## Cause

The client sent RECOVER to one monitor after another, and returned the first error unchanged. A monitor kept the request without a time limit,
and one monitor that obeys it is enough.

## Fix

The command first reads each monitor's monotonic clock and incarnation, which has no effect. Each request then carries a deadline on its
recipient's clock, and that deadline passes before the command exits. A monitor drops the request at the deadline unless it has selected a log:
a sync can outlast any deadline, and needs the request again at its end. After the first request, every failure is `outcome_unknown`.

An expired request would make exit status 0 wrong in turn, so the command now waits until each monitor copies a log or has recovered.

| Option | Outcome |
| --- | --- |
| A lifetime from the request's arrival (argued) | A paused monitor reads it late. Used only for the requests of older clients |
| A deadline on the wall clock (argued) | Depends on synchronized clocks |
| Cancelling the request after a failure (argued) | The cancellation can be late too |
| "Started" meant that the monitor names no missing disk | Exit status 0 for a recovery that an omitted monitor of release 0.1.0 blocked |

## Test

`ForcedRecoveryScenarioTest.CommandThatWaitsForAPausedMonitorExpires` and `CommandOutlastsItsDeadlineOnceASyncHasStarted`, and
`RecoverCommandTest.ExitStatus3MeansThatNoMonitorRecoversLater` on real processes. With the programs of release 0.3.0, that test failed in its one run:
after exit status 3 the monitors recovered, and the key had its old value. It checks no data if the command exits with 0 or 4.

## Cost

Monitors whose disks need longer than `--timeout` for about three writes need a higher value. A monitor of release 0.3.0 ignores the deadline.
