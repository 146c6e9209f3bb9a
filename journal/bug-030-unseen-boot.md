# Bug 30: a daemon that has not seen its own boot undoes its retirement, or retires its replacement

Found by the tester of membership leads, a model.

## How it showed

A daemon's link failed between the commit of its boot and the map update. After a `retire`, or the boot of a replacement, it was up again
within 0.5 s of the link's return.

## Cause

A booting agent took every entry at or above its incarnation for an old disk or a slow clock.

## Fix

The agent sends `BOOT` only after its first map, and notes the lowest incarnation that this boot can commit. An entry that later reaches
that incarnation, and is not its own membership, ends the boot: it was retired or replaced. A replacement's incarnation exceeds a committed
boot's whatever its clock, because of the boot floor.

## Rejected by reasoning

Ending at any change of the entry to another process would stop a restarted daemon whose killed predecessor's boot commits just after its
start. `SuccessorBootsAfterTheLateBootOfItsPredecessor` guards that.

## What remains

If two boots of one name are in progress at once and neither has committed, only their incarnations order them. A successor with a clock
that is behind and an empty disk then ends with cause `boot` if its predecessor's request commits first. It is told, and displaces nobody.

## Test

`UnseenBootDoesNotUndoItsRetirement` and `UnseenBootDoesNotRetireTheReplacement` in `boot_test.cc` fail without the fix. Both scripts pass.
