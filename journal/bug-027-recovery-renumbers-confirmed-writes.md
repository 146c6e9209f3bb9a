# A forced recovery renumbers confirmed writes

Found by a model that read the journal's admitted limits. A write that was confirmed up to 2 s before a power loss got a new version, so a correct
compare-and-set failed. A daemon that had booted then was retired.

## Cause

A fork renumbered every kept entry above the survivors' stored settled index, because a lost leader may have given its version to another write.

No stored index can close that. A survivor can hold an entry and be cut off before the commit. Its disk is then the same whether the others confirmed that entry, or
elected a leader that confirmed another at its index. Only versions that two terms never share are a complete fix.

## Fix

A leader appends commands at most 1,024 entries above its commit index, and a new leader first appends 1,024 empty entries. Two commands then never have the same
index, and a fork keeps every version. [The consensus page](../docs/internals/consensus.md#unique-indexes) has the rules. No entry applies differently, so earlier releases
follow such a log. They do not pad as leaders, so a fork still renumbers until a leader has stored that every member runs this release.

A fork retires no boot. It did because a lost process might have had the same incarnation, which was likely only after an earlier recovery, when every boot takes the floor plus 1.
A daemon now adds a random number below 65,535 to such a floor. If two still meet, the monitors refuse the lost one, which has seen a lost epoch. The changes of a last epoch that is not
known to be committed still move to the history's first epoch, because epoch numbers are not padded.

| Option | Outcome |
| --- | --- |
| Store the settled index 10 ms after the last write, and take it from `LAST_BATCH` | The first attempt. Six power cuts under load still renumbered 4 of 6,527 confirmed writes. Kept for mixed releases, and because a backup needs that index |
| Confirm only after a majority has stored the commit index (argued) | Doubles each write's latency, and the survivor can be outside that majority |
| An entry that a majority of the survivors holds in its own term is settled (argued) | A stale disk can hold an entry that its monitor forgot before the others got it, so a version could be used twice |
| A version offset for each term (argued) | Changes what an entry does, and watches need every term's offset |
| The proof that every member pads, as a member list in the log (argued) | Needs no metadata, but changes the list's version and the first write's version in every new cluster |
| Refuse proposals beyond the window (argued) | Clients may have 8,192 writes pending, and would get `would_block` after each election |

## Tests

`PaddingTest`, and in `HistoryScenarioTest`: `RecoveryKeepsTheVersionOfAWriteThatWasConfirmedAtThePowerLoss`, `KeptWritesOfADeposedLeaderHaveOtherVersionsThanGivenUpOnes`,
`RepeatedRecoveriesWithoutOneMemberKeepEveryVersion` and `DaemonThatBootedAtThePowerLossKeepsItsIncarnation`. `BootTest.TwoProcessesTakeDifferentIncarnationsAboveTheFloorOfAHistory` covers the random step. Random runs now have machines of an earlier release and
repeated power cuts under load. They report `changed_version` for any renumbering after an upgrade, and `reused_version` for two applied commands at one index.

On real processes, six power cuts and recoveries under load gave new versions to 1 of 5,576 confirmed writes with release 0.3.0, which also retired 1 of 6 daemons that had just booted.
With the fix, it was 0 of 5,241 and 0 of 6. One run each.

## Cost and limits

Each election adds 1,024 empty entries, which count as 256 KiB of the retained log, and versions skip by as much. The first write after it waits for one more commit.
At most 1,024 writes share a commit.

A monitor that is down or cut off while another goes back to release 0.3.0 keeps its proof. If that other one then leads, and a recovery keeps only this disk, an unconfirmed write at the end of
its log can have the version of a lost one. `HistoryKnownIssueTest.NoVersionIsReusedAfterADowngradeThatTheSurvivorHasMissed` shows it.

No recovery can repair that. The survivor's disk is the same whether the others confirmed its last writes, which must then keep their versions, or a downgraded leader replaced them, when they must not.
Only the others could prevent it, by refusing a member of an earlier release until every member has dropped its proof. That would forbid going back while any monitor is down, which is when it is needed, so it was not built.

## In 0.5.0

A monitor of 0.3.0 or earlier can no longer take part, so none can lead after the padded term. That ends the reuse of a version after a missed downgrade, and its expected failure is deleted.
