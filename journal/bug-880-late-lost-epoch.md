# Bug 880: a subscriber kept an epoch that a forced recovery had lost

Found by the tester who checked a record of requests against the promises: after a recovery, three daemons had other map values than the rest at the same epoch. Release 0.5.0 has it too.

**Cause.** A monitor compares the epoch that a subscriber's message names, and then pushes updates. A subscriber that had named a kept epoch to the surviving monitor could still get
a lost one from its former monitor. It then applied the new history's update on top, and skipped each record that was older than its own epoch. Its next message named an epoch of the new history, so nobody refused it.

A direct trigger confirmed this: delay a monitor's packets by 3 s, while its subscribers move to a monitor that lacks the epoch, and recover from that one. In two runs, 4 of 15 and 4 of 21 such clients kept the lost value,
and 0 of 4 and 6 of 12 such daemons stayed up. With 0.5.0, it was 5 of 21 and 1 of 7.

**Fix.** An update whose `incarnation_floor` differs from the map's is from another history. `MapSubscriber` defers it, with that monitor's later ones, until the monitor has accepted the map's current epoch.
This holds for daemons and clients, and for the further monitors of [bug 667](bug-667-monitor-fault-resets-sessions.md). A restore needs no such check, because the restored cluster has another `cluster_id`.
Afterwards, none of 60 clients and 28 daemons kept the epoch, in three runs, one of them with monitors of 0.5.0. In the control, every subscriber without the lost epoch followed the new history.

A tester then ran 48 recoveries. No subscriber was stuck or refused in the 32 that lost nothing, and no client had a wrong value in the other 16.

| Option | Result |
| --- | --- |
| Trust an update if the previous one came from the same monitor | That monitor can be synced to the new history, and then read a subscription that was delayed. Not built |
| Drop the update and reopen the session | A handshake for every subscriber, and a client's requests share that session. Not built |
| Name the last kept epoch in the update | It needs a new field, so it fails with monitors of 0.5.0. Not built |
| Apply the update at the next heartbeat | That heartbeat answers the outdated message. Not built |
| A `HistoryRequest` as a barrier, and then a heartbeat | Chosen. Monitors of 0.5.0 answer it. Those of 0.4.0 do not, so their updates are not deferred |

**Cost.** After a forced recovery, each subscriber sends two small messages, and gets the first epoch one round trip later.

**Tests.** `LostEpochTest`.
