# `ClusterClient::shutdown` deadlocks beside a handler's store call

Found by a design review of 0.5.0, by a model. Both threads hung permanently.

## Cause

The shutdown stopped the router's timers, joined the handler's thread, and only then would have failed the handler's request.

## Fix

It closes the router first.

## Test

`ClientCallbackTest.ShutdownFailsTheStoreCallOfARunningHandler`.

## Cost

None.
