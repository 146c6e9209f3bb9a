# Bug 35: `pause_delivery` hid a hung worker

**Found by** the tester of the cluster library, a model.

**Symptom.** A daemon pauses a client's channel while 8 messages wait for its worker, which hangs. It is never `stalled`.

**Cause.** `delivery_stall` omitted every paused channel.

**Fix.** It counts a channel that the application has paused, also for messages that are not dispatched yet: a worker's queue may hold only
confirmed ones. A channel that only a deferred message has paused is still omitted. It waits for another session, which is measured itself.

**Test.** `DeliveryStallLastsUntilTheConfirmationAlsoOnAPausedChannel`. It asserted the omission before.

**Cost.** A daemon that keeps a message behind `pause_delivery` for `stall_threshold_s` is `stalled`, whatever the reason.
