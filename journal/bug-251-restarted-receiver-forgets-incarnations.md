# Bug 251: a restarted receiver accepts an incarnation that it had seen replaced

**Open.** `docs/concepts/guarantees.md` lists it as a limit of P2. It is one only in part.

**Trigger.** A `Messenger` uses static addresses. Two processes of one name run with different data directories. The receiver dispatches a message of the newer one, and restarts.
The older one then connects, and its message is dispatched. A `ClusterMember` is not affected, because it learns every incarnation from the map before it connects.

**Cause.** A receiver keeps its peers' incarnations in memory.

**What cannot be fixed.** A client, or a receiver that restarts with an empty or old disk, has the same inputs as one that never met the newer process. That one must accept the older process.

**What can.** A receiver with an intact disk could store each peer's highest incarnation. Neither option was built:

| Option | Cost |
| --- | --- |
| Store it before the session's first dispatch | Each peer's restart waits for an `fsync`, and a hung or full disk stops new sessions, which work today |
| Store it in the background | A crash just after the first dispatch still breaks the order |

**Workaround.** Store `Delivery::peer_incarnation` with the message's effect, and pass it to `update_peer` in `on_start`. That has no gap, because one write holds both.

**Test.** `IdentityKnownIssueTest.RestartedReceiverRefusesAnIncarnationBelowOneThatItHasServed` is the expected failure.
