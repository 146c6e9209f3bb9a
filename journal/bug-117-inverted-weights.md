# Channel weights were inverted for large messages

**Found by** the tester of the network, a model.

**Symptom.** Weights of 10:1 gave 282 against 2,392 dispatches, if the heavier channel had messages of 1 MiB.

**Cause.** A poll read 130 KiB for each handler run, so that channel's inbox was usually empty.

**Fix.** The [timed bulk reads](bug-070-starvation.md) give 1,832 against 224.

**Test.** `BulkReadTest.HeavierChannelWithLargeMessagesGetsMoreDispatches`.
