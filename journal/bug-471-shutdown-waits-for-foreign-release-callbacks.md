# Bug 471: a shutdown waits for the release callbacks of the whole process

A thread holds a cache's lock, drops a wrapped payload, and destroys a `MonitorClient`. The payload's callback waits for that lock, and the client's hidden
messenger waited for the callback.

**Cause.** One queue holds the callbacks of the process, because a payload belongs to no messenger and can outlive all of them.

**Fix, in part.** A `MonitorClient` never holds a buffer of the application, so its messenger skips the wait.

**Open.** A messenger of the application still waits for the callbacks of the others, and the guide says so. To tell them apart, each `send` would have to
mark its payloads and their segments, and each messenger would need its own queue. That cost was not measured.

**Tests.** `IsolationTest.ClientEndsWhileAReleaseCallbackOfTheProcessIsBlocked`, and the expected failure `CallerBufferKnownIssueTest`.
