# A daemon keeps a source address that a firewall rejects

Found by the tester of the deployment fixes, a model. After an outage of 7 s, a daemon never booted behind a firewall that admits only its listening address. The fix of bug 168 caused this.

**Cause.** One unanswered dial selected the other source, and every refusal kept the current one. A rejected default was kept too.

**Fix.** The sources also alternate after four refusals, unless the refused one was the last to connect to that monitor. So a monitor that stops after a connection refuses every dial at once, as before.

**Test.** The two `check_firewall_rejects_*` scenarios of `test_monitor_source_address.py`, which failed before.

**Cost (argued).** If a stopped monitor has never been connected to and the other source gets no answer, every fifth dial takes `handshake_timeout`. The first connection can then be that much later.
