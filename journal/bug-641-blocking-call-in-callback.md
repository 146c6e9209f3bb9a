# A blocking call in a loss callback deadlocks the client

Found by a tester of 0.5.0, a model. `release` in the callback of `wait_until_lost_async` blocked the client's thread if a timer reported the loss.

## Cause

Only completions of requests set the flag behind `called_in_handler`. Timers, `post_task` and streamed `on_ready` calls did not.

## Fix

All application code of a `MonitorClient` runs in a `CallbackScope`, which sets every thread-local state.

## Test

`ClientCallbackTest.BlockingCallFailsInATaskAndInATimersLossCallback`.

## Cost

A loss callback that runs on the caller's thread now also gets `called_in_handler`. Its contract already forbade blocking.
