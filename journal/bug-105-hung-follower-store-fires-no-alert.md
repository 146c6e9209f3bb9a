# No alert fires for a follower whose store hangs

Found by the tester of the runbooks, a model. `following_voters` stayed at 3 of 3, while that follower applied nothing.

The gauge counted only acknowledgements of the log. A monitor's probe now says whether its disk is stalled, and the gauge omits such a follower. `can_commit`
still counts it, because its log does.

Test: `SlowLeaderScenarioTest.FollowerWithAHungStoreCountsOnlyTowardACommit`. No cost.
