# A blocking monitor call in a `SendBatch` takes 100 ms

Found by a tester of 0.5.0, a model. It takes 0.3 ms otherwise.

## Cause

The request stayed in the batch until the next probe took it along.

## Fix

Each wait of a `MonitorClient`, and each wait for the map, first writes the thread's batch.

## Test

`ClientCallbackTest.BlockingCallWritesTheThreadsSendBatch`. Two tests that timed the calls also passed on 0.5.0, and were dropped.

## Cost

None.
