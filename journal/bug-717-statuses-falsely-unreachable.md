# `get_monitor_statuses` reports healthy monitors as unreachable

Found by a tester of 0.5.0, a model. That happened with `Duration::max()`, and after the client's shutdown.

## Cause

The deadline overflowed, and every error became a status.

## Fix

The timeout is clamped, and `shutting_down` is the call's error.

## Test

`ClientCallbackTest.StatusesWaitWithoutALimitAndFailAfterTheShutdown`.

## Cost

None.
