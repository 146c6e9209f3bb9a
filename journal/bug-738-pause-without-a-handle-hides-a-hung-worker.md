# Bug 738: a hung worker stays healthy behind `pause_delivery` if the program keeps no handle

**Open, and a regression of release 0.5.0. Found by** a model's [review of the changed checks](changed-checks-0.5.0-tools.md).

**Symptom.** A daemon pauses a channel for a worker that hangs, and would resume it by the peer's name. Its peer closes each session after a short timeout. Release 0.4.0 showed the daemon as `stalled`, and 0.5.0 shows `up`.

**Cause.** Since [bug 157](bug-157-closed-sessions-hide-paused-channel.md), an ended session's pause counts only while the program holds a handle to it.

**No rule is right for both of two programs.** Each pauses a session at its first message, keeps no handle, and resumes whichever session of that peer exists when its worker ends the job. The first worker hangs.
The second needs 0.6 s for each job, and its peer closes after 0.5 s and retries a second later, so it never finds a session. Both make the same calls at the same times, so the library stalls both or neither.
Release 0.4.0 stalled both. `PauseOwnerTest.EndedSessionsThatAHealthyDaemonNeverResumesAreNoStall` and the expected failure `PauseOwnerProvenLimitTest` require opposite results, and differ only in when a handle is destroyed.

Counting the program's handles at the reset would separate those two tests, but not the two programs above, so it was not built. The worker must give a signal, which `acquire_pause` and `defer_confirmation` do.

**Review.** A second model checked this argument against `Messenger` and both tests. The conclusion holds, with two corrections:

- The only lookup by name is `open_session`. A worker that calls it and then `resume_delivery` does make calls that a hung one does not. So the second program must look the session up in a table of its own,
  from which `on_reset` removes it. Both programs then hold a handle until the reset, and neither calls the library afterwards.
- The peer of the expected failure retries at once, so that second program would find a session and resume it. A third one covers this traffic: it resumes only the session that brought the job, if the table still has it.
  Each session ends first, so it too makes the calls of the hung program.

Any rule that stalls the hung program therefore stalls a healthy one. The choice between them is a policy, and release 0.5.0 prefers to miss a stall.

**Test.** `ClosedSessionKnownIssueTest.PausedChannelStallsItsReceiverAlthoughNoHandleIsKept` is an expected failure. It has the traffic and the handler of the test of 0.4.0.
