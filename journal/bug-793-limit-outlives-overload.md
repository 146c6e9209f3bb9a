# Bug 793: a limit outlasts its overload

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. A regression. 15 s after an overload had ended abruptly, 93 of a new client's 98 sends were refused.

**Cause.** Only a release could end the limit.

**Fix.** The limit ends by the clock.

**Tests.** `AdmissionTest.LimitOfAnEndedOverloadRefusesNoLaterSender`.
