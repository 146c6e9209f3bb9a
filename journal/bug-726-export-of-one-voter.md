# Bug 726: the export of one voter exited with 0 and lacked confirmed writes

A review of [the online backup](online-backup.md) found that release 0.5.0 only printed a note, where 0.4.0 had refused the disk of a leader.

**Cause.** No disk of several voters can show that it is complete.

**Fix.** `seqlink-monitor backup` fails for such a disk unless `--uncommitted` is given, which already accepted a visible loss. So exit status 0 without options means every confirmed write. The cost is that a script which exports one of several voters must add the option. A disk of release 0.1.0 stores no member list, and is exported as before.

**Test.** `PowerLossBackupTest.ExportOfOneVoterFailsUnlessTheOperatorAcceptsALoss`.
