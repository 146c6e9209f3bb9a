# The feature version

**Problem.** A write's log entry was the client's `Request`. Protobuf ignores unknown fields, so a monitor of release 0.4.0 would apply a write with a new
field as a plain put, and its store would diverge. A design review inferred that from the code. The same code stops at an entry whose first byte it does not
know, and installs any store that a sync gives it.

**Decision.** A record of the store holds the feature version, and an entry of the new kind `f` raises it. Each message between monitors ends its header with the highest
version that its sender supports; release 0.4.0 ignores those bytes. The leader proposes the entry once every member has reported the version. Afterwards every monitor drops the
messages of a peer with a lower one.

| Option | Why not |
| --- | --- |
| The version in `StoreState` | The digest does not cover it, and a restore builds a new `StoreState`. A record needs no code in the sync, the backup or the restore |
| The supported version in `Announcement` | It describes an earlier process for up to 200 ms, and the sync's channel can overtake it. A header describes its own sender, for 8 bytes a message |
| A higher protocol version in the header after the switch | Release 0.4.0 would then ignore its peers, but they would still count its messages, and every sender would need the gate |
| An operator's command | Users who skip it get no features, and the upgraded disks prevent a downgrade anyway |
| Requiring a recent report of each member | Safety does not depend on the reports, so it would only delay the switch |

**Cost.** Each new cluster has one more entry. A member that has never started delays the switch until it starts or is removed, also in a new cluster.

**What release 0.4.0 really does.** Three of its monitors were upgraded one at a time, with writes between the steps. The digests were equal at each step, and the version became 2 after the
third. One was then wiped and started as 0.4.0. It stayed `recovering` at index 0, and its peers and `seqlink status` named the upgrade.

**In the simulator.** A third of the runs start each new or erased disk as the previous release for up to 3 s. That is the current code with the last header field removed, so it models the
protocol and not the old state machine. The checks are `early_feature` and `unsupported_store`; seeds 2 and 4 detect the removal of their rules.

The first version also dropped an older peer's `PeerProbe`. A separate cluster of one member enables the version by itself, and then never learned from older members that it must stop (`second_cluster`, 2 of 4,000 seeds). Probes now pass.

**A surprise.** The extra entry moved the timing of `SlowLeaderThatEveryQuorumNeedsGetsASuccessor`, which then missed its 15 s. The slow voter's grants of two pre-votes had waited for the same
write of 3 s, so both candidates started one term. In the next round, a pre-vote arrived just after the slow voter's vote, and deposed the new leader. With a client's
write in flight instead of the new entry, 1 of 400 seeds does the same, and none of 100 from an idle cluster. Scripted runs now start after the entry, and so from an idle cluster, as before. The election is unchanged.
