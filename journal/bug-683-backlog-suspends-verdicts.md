# After a failover, the store's backlog suspended failure detection

Found by a tester of 0.5.0, a model. A killed daemon was down after 20 to 30 s.

## Cause

The map is applied at commit, but a new leader served it only once its store had applied an entry of its term.

## Fix

It starts once the map has seen such an entry. It still waits for the store if the backlog has a change of the access policy, which may revoke a daemon's key, or starts a history.
[Bug 682](bug-682-refused-prefix-deletes.md) bounds the backlog, for which an administrator's fence still waits.

## Test

`NewLeaderTest.MapChangesWhileTheStoreHasABacklog` and `MapWaitsForARevocationInTheBacklog`.

## Cost

The node's thread reads the field numbers of each committed write.
