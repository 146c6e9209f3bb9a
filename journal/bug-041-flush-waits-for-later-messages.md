# A flush waited for later messages

**Found by** the tester of sessions, a model.

**Symptom.** `flush` returned `timed_out` or `session_reset` with 64 of 64 earlier messages confirmed.

**Cause.** It took its targets after the wait for deferred messages, and failed if a reset returned any message.

**Fix.** It takes them at the call. A deferred message from before the call updates its channel's target when it is accepted or returned.

**Tests.** `DeferredFlushTest` and `FlushTest`.

**Cost.** None known.
