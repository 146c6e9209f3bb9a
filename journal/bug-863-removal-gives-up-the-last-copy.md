# Bug 863: `monitor remove` gave up the last intact copy of a record

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too. It is [bug 840](bug-840-monitor-add-deletes-the-last-copy.md) in the other direction.

**Symptom.** A record of the remaining monitor had decayed since its hourly verification. That monitor met it in its first checkpoint, after the operator had deleted the other disks.

**Fix.** A removal that leaves one voter is proposed by that voter, which first verifies its disk anew. No following voter is removed while the stores of all others are damaged ([bug 886](bug-886-removal-beside-two-damaged-stores.md)), so the repair has its source.
That check also precedes the resignation of a leader that is to be removed. The two monitors would otherwise hand the leadership back and forth during the copy.

A request waits for at most 1 s, and the client then retries it. A pending request could apply long after its caller had given up. A verification counts for 10 minutes, so a repeated command needs no second one.

**Tests.** `ShrinkingClusterTest`.

**Cost.** The last removal takes as long as one verification of the disk.
