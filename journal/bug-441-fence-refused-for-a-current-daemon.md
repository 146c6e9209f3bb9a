# Bug 441: a fence was refused because of a daemon that already ran release 0.5.0

One run in 20 of a test that fences right after the cluster's first start got "upgrade or retire daemon.0".

**Cause.** The leader took `supports_flags` as the proof of the release. A boot that precedes feature version 2 lacks it until the daemon's next status, which a stopped daemon never sends.

**Fix.** The `version` in the daemon's record also counts.

**Test.** `BlocklistTest.VersionDecidesForADaemonThatBootedBeforeTheMonitorsEnabledTheBlocklist`.
