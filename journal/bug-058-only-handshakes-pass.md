# No notice came if only handshakes passed

**Found by** the tester of sessions, a model.

**Symptom.** With packets above 1,400 bytes dropped and a `session_timeout` of 10 s: 25 connections, and no notice in 90 s.

**Cause.** Each handshake restarted `session_timeout`.

**Fix.** `ReplayWatchdog` compares each channel's position in each `RESUME` with its highest so far. From the second connection without progress, it sends a `PING` and counts the time.
A connection on which the channel wrote nothing and the `PING` was answered only waited for credit, and restarts the count.
The suggested `transmit_stall` was not used: it keeps growing through a wait for credit after a lost write, and replayed bytes restart it.

**Failed attempt.** The first version counted the messages of a first flight as writes, although the peer may have them already. Another tester of sessions, a model, showed that three reconnects
of a paused channel then ended a healthy session. The simulator's check of the cause had been widened too far to see that. It now requires lost data or lost `PING`s.

**Tests.** `BadPathTest.SessionWhoseConnectionsPassOnlySmallRecordsEndsAtSessionTimeout` and `WaitForCreditAcrossManyReconnectsEndsNoSession`.

**Cost.** A receiver that cannot allocate a message for `session_timeout` now also causes a notice.

**Seed 828287 failed the check of this reset's cause,** on 3ea7a84. With a `session_timeout` of 2 s, a connection passed nothing for 3.7 s
after two that had brought no data either, and the next handshake reset the session. That handshake also confirmed earlier messages, which the check counted as progress.
The check was wrong: the peer had received those before the failure, and a confirmation brings the missing message no nearer. It now follows the positions in the peer's own
`RESUME` frames, which is [stricter elsewhere](changed-checks-0.4.0.md). Later changes have altered what that seed draws, so its passing shows nothing.
