# Bug 920: a returning follower copied the store twice

**Symptom.** A follower synced after a partition. One peer heard it 3 s later than the others, and then became the leader. A second transfer followed.

**Cause.** A peer retained its log only for requesters that it heard itself, so it had trimmed past the copy.

**Fix.** An announcement names the peers that have just told its sender that they are catching up. Only first-hand news is passed on, so it cannot circulate after the sync.
The requester's own next announcement ends the retention, as before.

**Test.** `SyncScenarioTest.PeerThatCannotHearASyncingMonitorKeepsTheLogForIt`.
