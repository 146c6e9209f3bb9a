# No election after a disk stall

Found by the tester of the monitors, a model. After the storage of all monitors had stalled for 30 s, the healthy cluster elected no leader
for another 112 s.

## Cause

A monitor without a leader moved its election deadline to four times the duration of each completed write. That was meant for votes on
slow disks, but it had no cap, and it applied to the idle disk probe that every monitor had outstanding.

## Fix

The allowance is gone. No timer depends on a write's duration: the end of a write that holds a vote restarts the ordinary election timer.
[Bug 50](bug-050-slow-voter-blocks-election.md) has the rules that replace the allowance.

A cap was rejected on paper. One that suits a disk of 8 s still costs 32 s after a stall that hit a vote.

## Test

`SlowDiskScenarioTest.CommitFollowsTheEndOfAStallWithinSeconds` stalls every log for 9 or 30 s, in half of its runs during an election, and
requires a commit within 5 s. Its second seed failed before the fix. Some random runs of the monitor simulator now end with such a stall.

With `fsfreeze` for 20 s on real monitors, a write committed 0.0 s after the stall, against 72 s in the report. No cost is known.
