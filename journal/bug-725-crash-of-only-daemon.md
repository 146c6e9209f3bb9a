# Bug 725: the crash of a cluster's only daemon took up to 10 s

**Found by** the cluster simulator. It was a known issue.

**Symptom.** The daemon was down after up to 10 s, not 1 s.

**Cause.** Only other daemons probed the port after a closed connection.

**Fix.** The leader connects to the port itself, and a refusal confirms the crash. It does so only if one daemon is up, because a firewall in front of the monitors could otherwise get all marked down.

**Tests.** `ClusterScenarioTest.CrashOfTheOnlyDaemonIsDetectedWithinASecondAndALostConnectionIsNone`, which was an expected failure, and `check_crash_of_the_only_daemon`.
