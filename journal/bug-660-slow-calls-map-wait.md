# Bug 660: the manual misread a wait for the map in `slow-calls`

**Found by** a tester of 0.5.0. An idle daemon that reached no monitor showed 4 s in the stage `inbox`, which the manual explained as overload or a pause.

**Cause.** The stage is right: the call is in the inbox while it waits for its `min_map_epoch`. The manual omitted that cause.

**Fix.** The stage's row names it, and says how to check it. A stage of its own would change the size of the public `SlowCall`, and add a time stamp to each call.

**Test.** None in the repository, because only the manual changed. The tester's script passes.
