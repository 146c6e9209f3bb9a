# Bug 693: a `send_wait` loop queues a minute of work

Found by a tester of 0.5.0, a model. Accepted messages waited for 68 s.

**Cause.** The loop filled the memory limits before any message could be late.

**Fix.** A waiting sender starts with 64 messages, and then queues what completes in twice the target. Python's blocking `send` does the same. In the script, messages wait at most 305 ms.

**Open.** A loop of `send` and `on_writable` still fills the memory limits once, because it cannot be told from a burst. `AdmissionKnownIssueTest.LoopOfSendAndOnWritableKeepsWaitsShort` is the expected failure.

**Tests.** `AdmissionTest.SendWaitLoopKeepsWaitsShort`, whose source now says that it waits; `LateDispatchTest.SendWaitLoopQueuesOnlyWhatItsReceiverHandlesSoon`; `test_send_loop_queues_only_what_its_receiver_takes_soon`.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
