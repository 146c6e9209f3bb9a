# Bug 738: a hung worker stays healthy behind `pause_delivery` if the program keeps no handle

**Open, and a regression of release 0.5.0. Found by** a model's [review of the changed checks](changed-checks-0.5.0-tools.md).

**Symptom.** A daemon pauses a channel for a worker that hangs, and would resume it by the peer's name. Its peer closes each session after a short timeout. Release 0.4.0 showed the daemon as `stalled`, and 0.5.0 shows `up`.

**Cause.** Since [bug 157](bug-157-closed-sessions-hide-paused-channel.md), an ended session's pause counts only while the program holds a handle to it.

**No fix was tried.** Keeping the pause for the peer's name would stall a healthy daemon that forgets its sessions in `on_reset`, for which that page rejects it. `acquire_pause` avoids the bug.

**Test.** `ClosedSessionKnownIssueTest.PausedChannelStallsItsReceiverAlthoughNoHandleIsKept` is an expected failure. It has the traffic and the handler of the test of 0.4.0.
