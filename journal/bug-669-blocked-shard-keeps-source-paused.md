# Bug 669: a blocked handler on a forward's target shard stopped the source's channel

Found by a tester of 0.5.0. The deferred forward was sent and confirmed, but its writer, on another shard, waited for 9.6 s.

**Cause.** The source's pause and its confirmation ended in an event on the target's dispatch thread.

**Fix.** The holds of an accepted message, and the pause of a stalled call, need no handler. The link passes them to its shard's polling thread, which is the
standby thread while a handler blocks. They cannot end where they are returned, because that would take one link's mutex under another's.

The holds of a withdrawn or returned message still end after its callback or `on_reset`. Otherwise the source would be confirmed before the application knows that its forward was not sent.

**Cost.** One test of a pointer after each update of a link. See [bug 680](bug-680-long-task-writes-each-message.md) for the timing.

**Test.** `ShardIsolationTest.SourceResumesWhileAHandlerBlocksTheShardOfItsForwards`.
