# Bug 838: the only intact store could not get an entry that its log had lost

A known issue of release 0.5.0, which the simulator had found ([disk repair](disk-repair.md)).

**Symptom.** Only one store is intact, and it is behind its own log. No store is repaired until an operator runs `reinstate`.

**Cause.** Such a monitor waited for a peer's store, although the peers' logs had the missing entries.

**Fix.** If no peer offers a store, it fetches those entries with the `copy` message of a recovery, which release 0.5.0 answers too. It applies them to a copy of its store, and installs that like any other.
The last entry must have the position of its own log's base, so no provider's commit index matters. Abstaining, as `reinstate` does, was rejected on paper: it gives up a vote that the quorum may need.

**What remains.** An intact store that is not behind its own log takes entries only from the leader. If that log starts too late and the leader's store is damaged, it waits although a third log has them.
Seed 9204681 of the subject `damage` showed that, before this round's changes too, and later commits changed its schedule. `DamagedLogKnownIssueTest.OnlyIntactStoreCatchesUpFromAThirdLog` is its expected failure.

**Tests.** `DamagedLogTest.OnlyIntactStoreTakesItsMissingEntryFromAPeer` was the expected failure. The subject `damage` no longer exempts the case.

**Cost.** One message every 3 s while a store is behind its log and no peer provides one.
