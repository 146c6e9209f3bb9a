# Bug 668: a handler that blocked for 4 s reset the sessions of other shards

Found by a tester of 0.5.0. The daemon had the message's `min_map_epoch` within 1 ms, and still reset the session with `map_epoch_timeout`.

**Cause.** A message waits until `on_map_change` has seen its epoch. That handler runs on the first shard, and the timeout counted the wait for it.

**Fix.** The messenger knows two epochs: the one that the process has received, and the one that `on_map_change` has seen. A wait expires only while the first is too low.
The message still waits for `on_map_change`, because handlers check messages against what it stores.

**Cost.** 8 bytes for each channel in use.

**Test.** `EpochWaitTest.WaitForABlockedMapChangeHandlerDoesNotExpire`.
