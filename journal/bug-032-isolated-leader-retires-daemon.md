# Bug 32: an isolated leader retired a daemon whose sessions delivered

**Found by** the testers of the cluster library and of client histories, both models.

**Symptom.** A daemon is held, and the monitors keep their quorum but reach no daemon for 70 s. The daemon is retired "as no peer
hears it", and its sessions reset when the partition ends.

**Cause.** `check_retirement` took the absence of reports for the absence of contact. Only `check_silence` asked whether the leader
hears half of the daemons.

**Fix.** A retirement needs 10 s in which the leader hears half of the daemons, and at least one: the existing test compares with the
daemons that are up, so it also passes when all are held and none is heard. As for a mark-down, `isolated_leader_timeout_s` ends the
wait. A daemon that has crashed or shut down does not wait.

**Tests.** `IsolatedLeaderRetiresNoHeldDaemon` and `DaemonThatDiesDuringTheLeadersIsolationIsRetiredAfterIt` failed on all 4 seeds
before. The simulator's check of retirements was off under any fault of the monitors. It now also applies while they reach no daemon.

**Cost.** A daemon that lost power is retired up to 15 s after the end of such a partition, or after 300 s.

**Another trigger, found by the tester of the detector, a model.** A leader that heard the only daemon that was up retired three held ones. The half
now includes the daemons that are down for a cause that does not suggest an exit (`LeaderThatHearsOneOfFourDaemonsRetiresNoHeldOne`).
