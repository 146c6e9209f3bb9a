# Bug 886: `monitor remove` gave up the last copy of a record if both stores were damaged

**Found by** the tester of the fix of [bug 863](bug-863-removal-gives-up-the-last-copy.md), a model. That fix had left the case.

**Cause.** The removal was refused only if the removed voter's store was intact. A damaged store can still have the only intact copy of another record.

**Fix.** It is refused whenever the store of every remaining voter is damaged, and the removed voter follows.

A voter that does not follow can still be removed, because a dead one must be. `seqlink status` then says to wipe no disk.

**Test.** `ShrinkingClusterTest.RemovalIsRefusedIfBothStoresAreDamaged`.

**Cost.** A cluster whose stores are all damaged cannot shrink to one voter. It could not grow either.
