# `monitor recover` counts learners

Found by the tester of the operator's tools, a model. With two of three voters running and a learner down, the command refused: "only 2 of 4 monitors answer".

The command counted every monitor that it had asked, while the monitors count the voters of the most recent log's list. A monitor's status now has
`voter_names`, and the command and the first line of `seqlink status` use those of the most recent log. If that monitor runs an earlier release,
every monitor counts, as before.

Test: `RecoverCommandTest.CountsOnlyVoters`. With the programs of release 0.3.0, it timed out, because each command answered "only 2 of 4 monitors answer". No cost.
