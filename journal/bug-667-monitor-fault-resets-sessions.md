# Bug 667: a fault of a minority of the monitors reset sessions between healthy daemons

Found by two testers of 0.5.0, with an isolated leader, a follower whose disk hung, and two paused monitors of five. The quorum committed throughout, but messages
with a `min_map_epoch` reset their sessions with `map_epoch_timeout`.

**Cause.** A process asked only its own monitor for a missing epoch, and a client asked none. Leaving a useless monitor takes up to 3 s, and 2 s more for each further one. The
message waits for 4 s.

**Fix.** While an epoch is awaited, `MapSubscriber` subscribes at a further monitor every 200 ms. It takes only updates from those. The choice of the monitor that gets the statuses is unchanged.

| Option | Result |
| --- | --- |
| An isolated or lagging monitor says so | A paused one cannot, and an isolated leader does not know for an election timeout. The subscriber needs a timer anyway, and with that the notice gains at most 200 ms. It would also need a negotiated message. Not built |
| Change the monitor when an awaited epoch is 200 ms late | Any client can name an epoch that does not exist. Its daemons would then change monitors five times a second, with a handshake each time, and a monitor takes a closed connection for a sign of a crash. Not built |
| Change only to a monitor that has delivered the epoch first | With such a client, every real epoch would move all daemons to the fastest monitor. Not built |
| Further subscriptions, which close 5 s after the wait | Chosen. It works against monitors of 0.5.0 too |

**Cost.** None while epochs arrive within 200 ms. An epoch that does not exist costs each daemon that is asked for it one session with each monitor, and five small messages a second.

**Tests.** `MapSubscriberTest`, in simulated time, and `EpochWaitTest.DaemonAsksFurtherMonitorsForAMissingEpoch` with its counterpart for a client.
