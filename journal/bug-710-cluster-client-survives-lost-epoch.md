# The store serves a `ClusterClient` whose map has a lost epoch

Found by a tester of 0.5.0, a model. After a lossy recovery, the client's map stopped at the lost value, but it still acquired locks.

## Cause

The probes named only epochs from responses to map calls, and not those of the subscription.

## Fix

The subscriber gives each epoch and its digest to the router, whose probes name the higher one. A probe need not cover later epochs of the
subscription, or it might never succeed while the map changes quickly.

## Test

`ClusterClientTest.StoreRefusesAClientWhoseMapHasALostEpoch`.

## Cost

None.
