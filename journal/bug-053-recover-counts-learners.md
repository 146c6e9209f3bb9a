# `monitor recover` counts learners

Found by the tester of the operator's tools, a model. With two of three voters running and a learner down, the command refused: "only 2 of 4 monitors answer".

The command counted every monitor that it had asked, while the monitors count the voters of the most recent log's list. A monitor's status now has
`voter_names`, and the command and the first line of `seqlink status` use those of the most recent log. If that monitor runs an earlier release,
every monitor counts, as before.

Test: `RecoverCommandTest.CountsOnlyVoters`. With the programs of release 0.3.0, it timed out, because each command answered "only 2 of 4 monitors answer". No cost.

## A regression

A tester of the quorum's fixes, a model, grew a cluster from three to five while one monitor was down. With only that monitor and an empty one, the command recovered with 2 of 5
voters, and the other three later confirmed writes as a second quorum. The most recent reachable log lacked the additions. Release 0.3.0 had refused.

The command now also refuses if more of the monitors that it knows are unreachable than that log's voters answer. A status has no list version, and a learner of that log may have been promoted, so
each unreachable monitor counts as a possible voter. Test: `MissedAdditionsTest`, which failed before. The tester's script passes.

**Cost.** With two of three voters running and two learners down, the operator must start one more monitor.

## Additions that the command has not seen

A command without a saved later list replaced its configured monitors by the reachable log's list, and so recovered with 2 of 5 voters, although every configuration file listed five.

It now also counts as unreachable each monitor that the known list omits and a `[[monitors]]` table names, in its own file or in that of a monitor that answers. A status has `configured_names` for that.
A file can as well list removed monitors, so the error names the files and the tables to delete. `seqlink status` prints the same instead of advising the command.

Tests: `MissedAdditionsTest.RecoveryIsRefusedUntilTheCommandsConfigurationOmitsTheAdditions`, which also follows the error's advice, and `RecoveryIsRefusedIfOnlyTheSurvivorsConfigurationListsTheAdditions`.
Before the fix, the command offered the recovery in both.

**Cost.** With two of three voters running and two removed monitors still in a file, the operator must correct that file first.

**Open, and undecidable.** Suppose that no saved list, no reachable log and no reachable file has the additions. Every input of the command is then the same as in a cluster that never grew,
and that has lost two of its three disks. That is the case for which the command exists, so no rule can refuse one and accept the other. Only the addition could prevent it, by waiting until every member has
stored it. That would forbid adding a monitor while one is down, and would not cover a survivor whose disk was rolled back. `MissedAdditionsKnownIssueTest` is the expected failure.

The count also assumes that the monitors that answer are still voters. If they were removed while they were down, fewer missing monitors are a quorum, and their disks are again the same.

## The proof, for 0.5.0

Assume two requirements. (1) The member list can change while a minority is down, or no dead monitor could be replaced. (2) `monitor recover` succeeds with one surviving disk, if empty monitors
complete a majority of its list.

- Run 1: the members are A, B and C. A stops at time t. The disks of B and C are destroyed.
- Run 2: the same until t. By (1), B and C then add D and E, on the command of another machine. The disk of B is destroyed, and C, D and E are cut off.

In both, A starts at t' with its disk and file of time t, B starts empty with its file of time t, and the command runs with its files of time t. These three have the same bytes and clocks in both runs, and
hear only each other. By (2) they recover in run 1, so they do in run 2, where C, D and E are a majority of five. Those three hear nothing that differs from a run in which A and B are merely down,
so they must commit. Neither side can be stopped by any protocol.

What 0.5.0 guarantees there: the two histories share no version or entry, a client that has seen the later one refuses the earlier, and each of C, D and E stops with its disk at the first message of the later one.
