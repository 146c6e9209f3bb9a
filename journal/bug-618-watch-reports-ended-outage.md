# A watch reported an outage while the quorum answered

Found by a tester of 0.5.0, a model.

## Cause

After the leader's `not_found`, a watch searches the followers' logs for up to 2 s. Only the end of that search cleared the earlier outage.

## Fix

The leader's answer clears it.

## Test

`RequestRouterTest.WatchReportsNoOutageWhileItSearchesTheFollowers`.

## Cost

None.
