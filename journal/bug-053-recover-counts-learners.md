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

**Open.** A command that has not seen the later list takes the reachable log's, as in release 0.3.0, even if its configuration file lists more monitors. Trusting that file was not tried: it can as well
list removed ones. `MissedAdditionsKnownIssueTest` is the expected failure.
