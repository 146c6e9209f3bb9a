# A forced recovery renumbers confirmed writes

Found by a model that read the journal's admitted limits. A write that was confirmed up to 2 s before a power loss got a new version, so a correct
compare-and-set failed. **The window is smaller now, and the bug is open.**

## Cause

A fork renumbers every kept entry above the survivors' stored settled index, because a lost leader may have given its version to another write.

## What changed

- A monitor writes the settled index 10 ms after its last write, instead of with the disk probe 2 s later. That costs one more `fsync` for an isolated write.
- A start takes it from `LAST_BATCH` too ([bug 106](bug-106-recovery-renumbers-writes-of-0-2-0.md)), so a killed process loses nothing that it had applied.

Under load, the writes of the last commit before a power loss still get new versions.

## Why no stored index can close it

A survivor can hold an entry and be cut off before the commit. Its disk is then the same whether the others confirmed that entry, or elected a leader that
confirmed another at its index. So only versions that two terms never share are a complete fix. These options were argued, and none was built:

| Option | Obstacle |
| --- | --- |
| Confirm only after a majority has stored the commit index | Doubles each write's latency, and the survivor can be outside that majority |
| An entry that a majority of the survivors holds in its own term is settled | A stale disk can hold an entry that its monitor forgot before the others got it, so a version could be used twice |
| A version offset for each term | Changes what an entry does, so it needs a gate. Watches need every term's offset, and a version stops being the log index after any election |
| A new leader appends K empty entries, and no leader sends or writes beyond its settled index plus K. A fork keeps versions up to that bound | Looks complete, and earlier releases can apply it. It needs stored proof that every member pads, and a second index for map epochs. K bounds the writes in flight, and is added to the log at each election |

The last one is the most promising.

## Test

`HistoryScenarioTest.RecoveryKeepsTheVersionOfAWriteThatWasConfirmedShortlyBeforeThePowerLoss` waits 30 ms. `HistoryKnownIssueTest` waits for no time, and is expected to fail.

The extra writes changed the order of events in two existing tests, which then failed. One showed that a deposed leader lost its exemption from
[bug 10](bug-010-returning-monitor-discards-lost-write.md)'s rule at the new leader's first rejected append. In the other, a leader resigned among equally paused monitors, because a different
follower had the lowest estimate in each interval. One follower must now be faster in all four.
