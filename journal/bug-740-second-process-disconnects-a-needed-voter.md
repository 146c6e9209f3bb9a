# Bug 740: a second process that cannot recover disconnects a needed voter

It was the remainder of [bug 55](bug-055-old-process-ends-its-replacement.md), and a known issue of release 0.5.0.

**Symptom.** One of three monitors is down, and a second process starts under the name of a running one. It cannot recover, but each of its attempts disconnects that voter, and stops the cluster for about 1 s.

**Cause.** A recovery needs sessions under the monitor's name, and the first of them supersedes the running process.

**Fix.** A process with an empty disk first asks the leader for the member list, as a client. It dials no monitor while another process follows under its name and the other following voters are no majority.
Any process whose generation is unconfirmed asks the same before it reconnects after being superseded. A message from a monitor ends the first wait, because that monitor has dialed this process as the member.

| Option | Result |
| --- | --- |
| A separate peer name while recovering | Not built. It changes the monitors' protocol, and release 0.5.0 would refuse the name |
| Wait while the other monitors' statuses show no majority | Rejected on paper. An empty disk has no member list, so a new learner of a single monitor would wait permanently |
| Ask at every start that is not proven | Rejected on paper. After a reboot of all monitors, each would delay its dials |
| Ask the leader at once | Built first. All but one disk are empty at a cluster's first start, which has no leader, so those monitors could wait for 1.5 s |
| At a start on an empty disk, ask the leader if a status names one | Chosen. Only a running process of that name causes a wait |

**What remains.** A process with a copied disk disconnects the voter once, at its start. One that cannot recover although the others are a majority still disconnects it for 30 s at each attempt, which stops no write.

**Tests.** In `test_second_process.py`, `test_process_with_an_empty_disk_waits_until_it_can_recover` replaces the expected failure, and fails with release 0.5.0.
`test_process_with_a_copied_disk_leaves_the_voter_connected` is the expected failure of the remainder. The question before a reconnect has no test.
`RecoverCommandTest.DuplicateThatCannotRecoverLeavesTheVoterConnected` waited for the duplicate's third attempt. It now expects none.

**Cost.** A start on an empty disk appends one empty log entry if the cluster has a leader, as does each repeated question. Unless a monitor dials it, its recovery starts later: by 0.5 s if a monitor is down, and by at most 2 s.
