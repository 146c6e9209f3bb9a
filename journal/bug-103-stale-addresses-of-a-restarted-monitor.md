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

**Test.** `MonitorAddressTest.OutdatedFileOfAMonitorReplacesNoCorrectAddressOfAClient`.

**Cost.** One more directory for each subscriber when a voter fails or returns. A monitor still dials the address of its file, and
relies on the other's dial if that is outdated.
