# Clients ignore member lists after a forced recovery

Found by the tester of the store's leads, a model. A client kept a list that the recovery had given up, at index 504, and ignored the cluster's, at index 24.

The published version was the list's log index, which a fork lowers. Each fork now adds an offset, by the rule that raises the store's versions. Clients
of earlier releases compare the same field, so they follow too; a separate history ID would have needed new clients. The monitors' `nonmember` check made
the same comparison, and uses the same version.

Tests: `ListVersionTest.ListOfAForkExceedsTheListsThatItGaveUp` failed without the offset, with version 21 against 504. It calls only the function that computes the version,
so `RecoverCommandTest.ClientThatSavedAGivenUpMemberListLearnsLaterLists` follows a client on real processes. With monitors that publish the log index again, that client
did not learn the new member in 60 s. Neither test covers the `nonmember` check.

In a forked cluster, a client that has heard an upgraded monitor ignores the lists of the others until they are upgraded.
