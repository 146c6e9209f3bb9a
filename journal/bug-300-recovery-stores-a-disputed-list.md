# A recovery stored a member list that a running monitor disputed

Found by `test_released_disks_refuse_a_list_that_omits_a_running_monitor`, which failed in one full run before the release.

Two monitors with disks of release 0.1.0 were configured without the third, which ran and disputed their list. `seqlink monitor recover` came 50 ms after the second one's start.
It exited with 4, and the two then served alone.

**Cause.** The command only confirms the list if a monitor reports that nothing else is missing. By the logs, the two had not yet exchanged their recovery probes, so the command
forced a recovery. That stores the list, and had no check for a dispute.

**Fix.** The first round of the command, which changes nothing, fails while a monitor with an unconfirmed list knows of a conflict. The test now requires that refusal, exit status 2,
which the earlier code never gave.
