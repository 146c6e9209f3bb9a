# Bug 84: a boot returned the queued messages if the map held a higher incarnation

**Found by** the tester of the cluster library, a model.

**Cause.** The agent took a higher incarnation with `advance_incarnation`, which reset every session.

**Fix.** For a boot, it keeps the sessions that wait for `mark_joined`. No peer has seen them. A retirement before the join still resets them.

**Test.** `MessageThatWaitsForTheBootIsDeliveredAlthoughTheMapHasAHigherIncarnation`.
