# Bug 730: a short outage of the device at a start made a monitor abstain

The cost that [bug 533](bug-533-unreadable-sector.md) had recorded. The only monitor then needed an operator, and gave up readable writes.

**Cause.** The repair trusted read errors from before its own successful writes.

**Fix.** Before a repair that loses something becomes live, the start reads the old databases again. If they are intact, it deletes the repair. Such a start reads the log once more.

**Test.** `BadSectorTest.ReadErrorThatEndsDuringTheRepairLosesNothing`.
