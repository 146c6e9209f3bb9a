# A queued announcement prolongs the report of a lost write

Found by the tester of the recovery fixes, a model. A monitor that started 240 s after a report still showed it at 315 s. The second fix of bug 47 caused this.

**Cause.** Announcements stay queued for a monitor that is down. It adopted the remaining time of the oldest, and ignored every later one with that ID.

**Fix.** A later announcement of the same sender and ID shortens the report. Another sender's does not, because two monitors can give one ID to different reports.

**Test.** `RollbackReportTest.DelayedAnnouncementDoesNotProlongAReport`, which failed before. No message changed.

**Hole,** from the tester of this fix, a model. With several reports in the queue, a higher ID that extended nothing made the monitor forget the sender. That sender's higher IDs now shorten the report too.
`DelayedAnnouncementsOfSeveralReportsProlongNone` failed before.

**Regression,** from the next tester, a model. A sender that restarted with its clock 290 s ahead ended the report on every monitor. A session's reset now ends its right to shorten the report.
`RestartWithALaterWallTimeShortensNoOtherMonitorsReport` failed before.
