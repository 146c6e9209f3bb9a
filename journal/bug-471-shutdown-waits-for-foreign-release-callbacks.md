# Bug 471: a shutdown waits for the release callbacks of the whole process

A thread holds a cache's lock, drops a wrapped payload, and destroys a `MonitorClient`. The payload's callback waits for that lock, and the client's hidden
messenger waited for the callback.

**Cause.** One queue holds the callbacks of the process, because a payload belongs to no messenger and can outlive all of them.

**Fix, in part.** A `MonitorClient` never holds a buffer of the application, so its messenger skips the wait.

**Second fix (K18).** Each `send` marks its wrapped payloads and their segments with the messenger's `ReleaseOwner`, and each messenger has its own queue and
thread. A shutdown waits for its own queue and for that of the process. The latter takes the callbacks of payloads that no messenger or several have sent, or whose
messenger has shut down. So some shutdown still waits for every callback. The mark takes 0.6 ns for each send in a process that has never wrapped a buffer.
In another one, it takes 6 ns, or 8 ns for a wrapped payload (one run of a loop with warm caches).

**Open.** Every shutdown still waits for the callback of a payload that was never sent. Nothing says whose it is, and a program may free what it uses after any shutdown.

Three cheaper fixes were considered, and none was built:

| Option | Why not |
| --- | --- |
| A messenger waits only for the payloads whose last copy it has destroyed | A program often destroys the last copy itself, just before the shutdown, and then frees what the callback uses. That would turn a deadlock into a rare use after free |
| A messenger that has never sent a wrapped payload skips the wait | It needs the same check in each `send`, and two messengers that both send them still deadlock |
| The wait has a timeout | The callback could then run after its memory is freed |

With any fix, a thread that holds the callback's lock still deadlocks in the shutdown of the messenger that has sent the payload. So the rule to release that lock first would stay.

**Tests.** `IsolationTest.ClientEndsWhileAReleaseCallbackOfTheProcessIsBlocked`, `CallerBufferTest.ShutdownWaitsForItsOwnCallbacksAndNotForThoseOfAnotherMessenger`, and the expected failure `CallerBufferKnownIssueTest`.
