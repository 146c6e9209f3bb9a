# A restarted monitor published its file's outdated addresses

**Found by** the tester of the runbooks, a model.

**Symptom.** Two monitors moved by `monitor remove` and `monitor add`, and the third's file was not copied. After its restart, every
client and daemon replaced its correct addresses by the outdated ones, saved them, and lost the quorum when that monitor stopped.

**Cause.** A monitor published the addresses of its file under the stored list's version, and the last sender won.

**Fix.** Each monitor reports its own address in its probes. A monitor publishes the reported address of each voter that it has heard
in the last 5 s, and marks every other member as unconfirmed. For those, a client or daemon keeps the address that it knows. The
monitor logs a warning when its file differs from a report.

Publishing the stored addresses, as the report suggests, breaks `cluster set-address`, which works without a quorum and stores
nothing. A monitor cannot tell whether its file or its store is the newer, but each member knows where it listens.

The first version marked every member without a report as unconfirmed. The tester of the quorum's fixes, a model, showed that clients
then never learned the new address of a monitor of 0.3.0, which reports none. Such a member, and a learner, now count as confirmed at
this monitor's address for them while they send probes. That let an outdated file spread the address of a monitor of 0.3.0, whose
probes arrive on its own connection. So that address is now confirmed only while a new connection, every 10 s, reaches the member there.
A monitor of 0.3.0 still publishes its own outdated file.

**Tests.** `NodeTest.ConfirmsTheAddressOfAMemberOfAnEarlierReleaseWhileItAnswers` and
`MonitorAddressTest.OutdatedFileOfAMonitorReplacesNoCorrectAddressOfAClient`.

**Cost.** One more directory for each subscriber when a voter fails or returns. A monitor still dials the address of its file, and
relies on the other's dial if that is outdated. During an upgrade, one handshake with each monitor of an earlier release every 10 s.
