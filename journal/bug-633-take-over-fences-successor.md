# Bug 633: the guide's take-over could fence the current holder

**Found by** a tester of 0.5.0. B read A's ID and paused, A took the lock again, and B then blocklisted A for an hour.

**Cause.** An entry of the blocklist has no condition, so an ID that another holder has read can be fenced at any later time. A used that ID again.

**Fix.** The stored ID has its token beside it. A client that finds its own ID with an earlier token must not write, and continues with a new ID. A holder that hands the lock over cleanly
deletes its ID first, and can keep it. The object store also keeps its lock when it repeats the steps. A conditional entry would work too, but is a new feature of the protocol.

**Test.** `test_holder_that_pauses_in_its_take_over_never_fences_a_writer` runs the guide's function. The tester's script only looks for the sentence that made the claim, so it shows nothing now.
