# A stale disk of a former only voter led permanently

**Found by** the tester of the operator's tools, a model.

**Symptom.** A cluster grew from one voter to three. The first monitor was reverted to a copy from before, rebooted, and started before its peers. It elected itself. A client that knew
the later list read an overwritten value, and got writes confirmed that the quorum lacked. Both leaders remained after all three were connected.

**Cause.** An only voter needs no reply to recover, and it ignored the monitors that were no members. A client ignored its lower list version, but still used it as the leader.

**Fix.** A leader that is the only voter stops as `failed` at the first probe with a later committed member list, which only it can have created. Clients and daemons use no monitor of
0.4.0 whose list precedes the known one and omits a known member. That also skips a follower until it has caught up. The tester's script then passed 2 of 2 runs.

**Open.** Until a member reaches it, that monitor still serves a client that has never seen a later list. If its configuration file is reverted too, as by a snapshot of the machine, its state
is exactly that of a legitimate only voter after a reboot, which must serve. Waiting for the configured monitors was rejected on paper: it covers only a current file, and an only voter whose file
still lists a removed monitor would never start.

**Tests.** `FormerOnlyMonitorTest.StopsAtTheFirstProbeWithALaterMemberList` and `ClusterDirectoryTest.RefusesAMonitorWhileItsEarlierListOmitsAKnownMember`. The expected failure is `FormerOnlyMonitorKnownIssueTest`.

**Cost.** After a deliberate return to such a copy, each process must restart without its file `cluster-directory`. The error says so.

## A copy with a learner

The tester of this fix, a model, took the copy during `monitor add`. The intact monitor followed the stale leader and acknowledged its own commit index, so the leader proposed its promotion. The latest
list then had two voters, the check was skipped, and nothing served for 20 s.

**Fix.** Once the leader has committed an entry of its term, the check uses its committed list. Before that, its commit index may lag behind a peer's without any fault.
`StaleOnlyVoterTest` failed before, and the tester's script passed 24 of 24 attempts.

That test showed another order. If the stale leader's announcement arrives before a probe has stopped it, and names an index that the intact monitor has just applied, the intact one fails its
cross-check. It was seen only with dropped probes in simulated time.

| Attempt | Outcome |
| --- | --- |
| Skip the cross-check against such a leader, tried by dropping its announcements | Worse. Both sides had elected a leader in term 2, so the former learner accepted and applied the copy's entries. Without the check, it went on as a follower with a diverged store, the promotion committed, and no probe stopped the copy |
| An only voter's appends carry the index of its list, and a monitor that has committed a later list ignores them | Landed. A current leader has every committed list, so none is ignored. Earlier releases skip the field |

`StaleOnlyVoterImageTest.FormerLearnerAcceptsNoEntryOfItInTheSameTerm` failed before: the monitor accepted an entry and stopped. `StaleOnlyVoterTest` now removes the field, so that its learner still acknowledges.

**Open.** The learner still follows the copy if either runs release 0.3.0, or if it knows no later committed list. In that case its own list shows the sender as the only voter, which leads again after each legitimate
reboot, so it must follow. The cross-check then has to stop it, as the first attempt shows. `StaleOnlyVoterKnownIssueTest` is the expected failure.

## A regression after a recovery of release 0.2.0

The same tester let a forced recovery of 0.2.0 give up an addition. After the upgrade, a client that had saved that list refused every monitor: 0.2.0 records no fork, so the cluster's version stayed
lower. Only a version that came with a log ID now refuses a monitor, and the file stores it in a new field. `OnlyASavedListOfAMonitorWithALogIdRefusesAnEarlierOne` failed before.

**Cost.** A list that a client has only from an earlier release does not protect it from a stale only voter.

## In 0.5.0

**An unproven only voter waits** for a reply from each learner and each configured monitor. If one has a more recent log, it catches up like any stale disk, and never leads from the copy.
The objection above, that an outdated file would block the start for ever, is answered by `seqlink status`, which names the monitors, and by `seqlink monitor recover`. So both expected failures
became `FormerOnlyMonitorTest.WaitsForTheConfiguredMonitorsAndCatchesUp` and `StaleOnlyVoterImageTest.NeverLeadsItsFormerLearnerAndCatchesUp`.

The rule first covered one voter only. In 3 of about 7,000 `core` seeds, the copy then met a lagging monitor whose list had the two of them as voters, and they recovered without a committed entry. It now covers every list with F = 0.

**The first addition starts a history.** A copy from before it is an ancestor. If it adds a member again, that history is unrelated to the real one, and no entry passes between them.

**What remains cannot be fixed.** Assume that a cluster of one monitor must serve after a reboot without an operator.

- Run 1: monitor A is the only member, and its file lists only A. At time t its machine loses power. It boots at t'. A client with no saved state reads a key.
- Run 2: the same until t, when the machine is copied. The cluster grows, and overwrites the key. The machine is reverted to the copy, and boots at t'. The other members are
  down or cut off. The same client reads the key.

In both runs, A has the same disk, file and clock, no write marker, and only the client's messages. The client has the same file, and only A's messages. So each behaves alike in both. It must return the old value
in run 1, and therefore does in run 2. Anything that A stores between t and t' is lost by the revert, so no change of the protocol separates the runs. If the client's file lists the other members,
run 1 has them as monitors that were removed earlier.
