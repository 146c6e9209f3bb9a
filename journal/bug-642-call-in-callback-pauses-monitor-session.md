# A `call` from a `MonitorClient` callback pauses the monitor session

Found by a design review of 0.5.0, by a model. 495 of 600 puts failed on a healthy cluster.

## Cause

The callback ran inside the handler of the monitor's response, so its call was deferred as work for that response.

## Fix

The `CallbackScope` of [bug 641](bug-641-blocking-call-in-callback.md) hides the running delivery.

## Test

`ClientCallbackTest.CallInACallbackIsRefusedInsteadOfPausingTheMonitorsSession`.

## Cost

None.
