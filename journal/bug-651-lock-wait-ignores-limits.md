# A wait for a lock ignores its cancellation or timeout

Found by a tester of 0.5.0, a model. A key that changed every 10 ms made it ignore SIGTERM. During an outage, `--wait 2` took 12 s.

## Cause

One path had no check, and each request and the final revocation blocked for a whole request timeout.

## Fix

See [the state machine](lock-state-machine.md). Requests are asynchronous, and the limits are checked every 100 ms and after each wake-up.

## Test

`LockFaultTest.WaitIsCancelledAlthoughTheKeyChangesAfterEachRead` and `WaitIsCancelledDuringAnOutageBeforeTheRequestTimeout`.

## Cost

During an outage, the call still waits 1 s for its revocation.
