# Bug 636: a client still got `fenced` after its entry had ended

Found by a tester of 0.5.0. For about 1 s after the removal, a call failed with `fenced`, even with the removal's epoch as its `min_map_epoch`.

**Cause.** A daemon refuses a blocklisted client in the handshake, before it sees any message's epoch. And it got a removal only with the answer to its next status.

**Fix.** A removal goes to all daemons at once, as an addition does. That alone leaves a race with the client, so the refusal also carries the daemon's epoch. If a message of the
new session needs a later one, the client dials again, for up to `kMapEpochTimeout`.

The daemon does not ask the monitors at each refusal: a follower's answer proves nothing, and a fenced client could load the monitors through every daemon.

**Format.** Eight bytes follow the `CLOSE` of a refusal. A client of 0.5.0 closes the connection before it decodes them, and a daemon of 0.5.0 sends none, which means `fenced` at once.

**Cost.** A client that is still blocklisted, and is ahead of the daemon, gets `fenced` only once the daemon has caught up, or after 4 s.

**Tests.** `FencingTest.DaemonThatLacksTheRemovalOfAnEntryDoesNotFenceACallWithItsEpoch` and `SubscriptionsTest.RemovalOfABlocklistEntryGoesToEveryDaemonAtOnce`.
