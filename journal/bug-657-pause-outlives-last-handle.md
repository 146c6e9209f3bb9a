# Bug 657: a delivery pause outlives the session's last handle

Found by a tester of 0.5.0. Both headers said that a pause ends with the session's last handle. A C server freed its only handle, and the channel stayed paused.

**Cause.** The sentence was meant for an ended session, whose pause counts as unfinished work only while a handle exists. An open session belongs to the messenger.

**The comments were corrected, and the behavior is unchanged.** A handler that calls `delivery.session.pause_delivery` has no handle once it returns. If the pause ended
then, the messages that it wanted to hold back would be dispatched. An open session can always be resumed through `open_session`, and `acquire_pause` gives a pause that ends with its object.

A second model, which did not write this, agreed that the documented behavior is the less safe one. The tester's script expects that behavior, so it still exits with 1.
