# An archive was deleted with the last copy of committed writes

**Found by** a model that tested the [disk repair](disk-repair.md) on real processes.

**Symptom.** Of three monitors, one lagged, one was rolled back and rebooted, and one had both a hole in its log and a lost end. That exceeds the fault budget, but no monitor
can see it, so they recovered without an operator. Seconds later the third deleted its archive, and with it the last copy of 8 confirmed writes.

**Cause.** The rule assumed that a history loses no committed write, so that a later position implies every earlier write. That holds only within the budget. The next leader's padding
passed the archive's last index at once.

**Fix.** An archive also records the last client write that its log shows as committed, with its leadership ID. It goes only if the live store contains that write, by the test that
clients use to detect a rollback. The test is `test_archive_outlasts_an_undetected_rollback_of_another_disk`.

**Rejected.** Requiring the archive's very last entry would keep an archive permanently whenever a leader has discarded an unconfirmed entry, which is ordinary. Comparing terms fails
once the live log is trimmed, and a rollback can repeat a term.

**The rest.** A write that the archived log did not show as committed still let the archive go, and so did a change of the map, and an archived store without a readable log. An archive now stays unless the live store has
its last client write, committed or not, and any later map command among its 500 epochs. The cost is the one that was rejected above: an archive whose log ends with a discarded write waits for an operator.
That needs damage on a deposed leader, and costs only disk space. The test has a second case for it.
