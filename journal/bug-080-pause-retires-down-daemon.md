# Bug 80: a pause of 20 s reset the sessions of a daemon that was down

**Found by** the tester of the cluster library, a model.

**Symptom.** A daemon has been down for 65 s with `unreachable_address`, and its sessions deliver. It is retired 12 s into a pause.

**Cause.** After the first 60 s, 10 s without contact were enough for a retirement.

**Fix.** It takes 45 s without contact: 30 s of pause, 10 s to reconnect, and the reports. A shorter `retirement_timeout_s` lowers that.

**Failed attempt.** With 45 s in every case, `DownDaemonIsNotRetiredWhileAnotherHostHearsIt` failed, which kills such a daemon and
allows 20 s. A pause closes no connection, so the 10 s stay for a daemon whose monitor connection has closed.

**Test.** `PauseOfThirtySecondsDoesNotRetireADaemonThatHasLongBeenDown` failed on all 4 seeds before.

**Cost.** If a daemon that has long been down loses power, it is retired after about 45 s, not 10 s.

**Another trigger, found by the tester of the detector, a model.** A firewall had reset the monitor connection a minute before the pause. The 10 s now
apply only if the contact ended with that close (`PauseLongAfterTheCloseOfItsMonitorConnectionRetiresNoDaemon`).
