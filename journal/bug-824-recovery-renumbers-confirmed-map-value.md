# Bug 824: a forced recovery changed the epoch of a confirmed map value

**Found by** a tester of histories, a model. The mechanism is that of release 0.5.0, and of [bug 610](bug-610-recovery-repeats-map-change.md).

**Symptom.** The source of a recovery holds a confirmed change of the map, but has not learned of its commit. The value was kept under the new history's first epoch, so a condition on the returned epoch failed.

**Cause.** The source cannot tell that entry from a deposed leader's, whose epoch a lost leader may have given to another value. Keeping the epoch would then let a condition on the lost value succeed.

**Fix.** Two leaders never change values in one epoch, so the recovery keeps it. A leader changes values only in an epoch that a committed command of its own has reserved.
The first of a change's two requests already commits a command, which now carries the reservation. A later leader that finds the next epoch reserved creates it without values.
The reservation is a record of the store, under feature version 3. Daemons and clients see no new field.

The lost history can still have had that epoch, without values. So `list_map_changes` after exactly that epoch fails with `not_found`. It used to omit that the caller may have seen lost changes.
The error's text, which the client builds, names only the limit of 500 epochs.

| Option, all rejected on paper | Reason |
| --- | --- |
| An empty epoch at each election | An update for every daemon, a commit before the first verdict, and a failed condition on the map's epoch after every election |
| An empty epoch before each leader's first value | It spares the verdicts, but the first write with `map_epoch` after every election or restart fails |
| Epochs that skip by the difference of the terms | They are unique at no cost, but the manual promises consecutive epochs |
| The other survivors' knowledge | A recovery is forced because the lost monitors are a majority, which can have elected a leader by itself |
| Confirming only after the followers have stored the commit index | It closes the script's window, but not that of a survivor that is cut off after the append |
| The reservation only in memory | After a restart, a leader must assume one |

**The rest, fixed in release 0.6.0.** An undecided epoch without a value still moved to the new history's first epoch, so its event was listed again with another epoch.

Keeping that epoch, as for a value, would be unsafe. If it was a deposed leader's, a daemon of the lost history has the same number without its fence, and would pass the fence's `min_map_epoch`.
Unique epochs do not help, since any later lost epoch passes too. Release 0.5.1 had that hole for a fence that shared its epoch with a value.

So the change now keeps its epoch in the history and the events, and the first epoch repeats it. A retry gets the first epoch. No earlier answer is contradicted, whether or not the change was confirmed.
`list_map_changes` after exactly that epoch now fails with `not_found` here too. Values from before feature version 3 still move.

**Tests.** `RecoveredMapTest`. Without reservations, `ConfirmedValueKeepsItsEpoch` fails. If a leader uses an inherited one, `KeptValueOfADeposedLeaderHasAnotherEpochThanTheLostOne` fails.
`ConfirmedFenceKeepsItsEpochAndIsRepeated` covers the rest. `MapValuesSimulationTest` now runs with reservations.

**Cost.** A write needs one more commit if another epoch is created between its two requests. If an election interrupts a write, the next value costs one empty epoch, unless the map changes otherwise first.
That fails a pending condition on the map's epoch. Verdicts never wait for a reservation.
