# A forced recovery from a disk of 0.2.0 renumbers old writes

Found by the tester of the runbooks, a model. After two of three disks of an idle 0.2.0 cluster were lost, the upgrade and `monitor recover` gave
100 of 100 keys new versions, and retired a daemon.

A log of 0.2.0 has no settled index, so a start took that of the flushed store, which can be weeks old. It now takes the position in `LAST_BATCH`,
if the log contains it. That entry was applied, so it is committed, and such a log has seen no fork.

A log with a settled index takes that position too, if its term is the current one. A killed process therefore loses no part of its settled index.

Test: `CopySourceTest.AppliedEntryIsSettledUnlessAForkCanHaveRenumberedIt`. No cost.
