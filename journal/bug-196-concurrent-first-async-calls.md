# Python hangs at exit after two concurrent first async calls

Two daemon threads each awaited `wait_for_change_async` as the process's first asyncio call of seqlink. 32 of 40 processes then hung in `join_threads`.

**Cause.** `load_submodule` takes no import lock, because a fork would leave it locked. So both threads executed `seqlink/_asyncio.py`, and each copy registered an exit
handler with its own `exit_event`. The discarded copy's handler ran first, and joined threads by their name, although they polled the other copy's event.

**Fix.** Each copy joins only the threads of its own class `WorkerThread`. A lock around the load would bring back the deadlock after a fork.

**Test.** `test_process_exits_after_concurrent_first_async_calls` forces that order. It hangs on release 0.4.0.

**Also at exit.** One process had warned that fresh credentials were "valid only until 1970-01-01". By reading, the expiry check can run after OpenSSL's cleanup has begun,
and took the empty result for a date. It now skips that result. The warning was not reproduced, and has no test.
