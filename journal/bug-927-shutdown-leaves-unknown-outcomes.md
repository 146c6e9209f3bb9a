# Bug 927: a clean shutdown leaves calls with an unknown outcome

**How it showed.** With 4,000 calls a second in each direction, each SIGTERM of a daemon ended 6 to 26 of them with `session_reset`.

**Cause.** The sessions closed when the mark-down was committed. Calls were then in progress, and most peers did not have that epoch yet.

**Fix.** [The drain](drain.md).

**Tests.** `DrainTest`, `test_c_daemon_answers_the_calls_that_precede_its_sigterm`, and `SessionReconnectTest.MessageThatCrossesAShutdownIsReportedAsNeverSent`.
