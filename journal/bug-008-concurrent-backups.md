# Two backups to one path published an unfinished file

**Found by** the tester of the store's leads, a model.

**Symptom.** Exit status 0, and a truncated file in place of the earlier backup.

**Cause.** Both commands used the name `OUTPUT.partial`. The second replaced the first's file, and the first renamed it.

**Fix.** A backup goes through the same code as every other atomic write, which now accepts a stream. The file has no name until it is complete and
durable, so a killed command leaves nothing. Without `O_TMPFILE`, each writer has a name of its own.

**Test.** `DiskRecoveryTest.WriterThatFailsOrIsOvertakenPublishesNoUnfinishedFile`. The original script passes.

**Cost.** None.
