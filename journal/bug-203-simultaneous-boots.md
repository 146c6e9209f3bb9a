# A simultaneous start of 10,000 daemons does not finish

Five monitors share three CPUs, and 10,000 daemons without threads of their own share three more. All start within 1 s. After 60 s, about half have joined.

**Cause.** Two feedback loops.

1. A daemon changed its monitor after a fixed 2 s without a heartbeat. A heartbeat follows the map's update on the same channel, so a daemon left the monitor that was
   sending it the map, and the next one paid for another handshake and another copy. A late answer from the first did not stop that.
2. A monitor cached 16 updates by exact base epoch, and cleared all on overflow. Lagging daemons have many base epochs, so most updates encoded the map again.

**Fix.** The first monitor that answers stays the daemon's monitor. Monitors round the base epoch down, so that the number of changed entries has three significant bits.

**Tests.** `AgentStatusTest.LateAnswerEndsTheChangeOfMonitor*` and `MapServiceTest.SubscribersAtManyEpochsShareTheEncodingOfTheMap`.

## Options

Three runs each, on a 32-core AMD EPYC virtual machine. Except for 0.4.0, four variants ran at once, on six CPUs each. The host delayed the first run of each batch.
"Restart" is the time from a restart of all monitors until every daemon is answered.

| Variant | Boot, s | Connections | Restart, s | Decision |
| --- | --- | --- | --- | --- |
| 0.4.0 | Over 60 in each | 55,000 to 63,000 | | |
| Rounded base epochs alone | Over 60 in each | 16,000 to 63,000 | | Kept in all rows below |
| A queue of 2,500 handshakes instead of 256 | Over 60 in each | 30,000 to 57,000 | | |
| An adaptive timeout, doubled at each change during the boot | Over 60; 27; 17 | 12,000 to 21,000 | 49; 37 | |
| Both of those | 48; 24; 15 | 10,000 to 15,000 | 26; 47; 35 | Rejected: after the restart, a client's write waited 25 to 45 s behind the daemons' handshakes, not 3 s |
| The adaptive, doubled timeout, and the first answer selects the monitor | 30; 14; 16 | 11,000 to 13,000 | 41; 37; 30 | Rejected: a boot beside dead monitors takes longer |
| The same without the doubling | 27; 16; 17 | 11,000 to 12,000 | 51; 28; 32 | Adopted first, and reverted: it caused false mark-downs (bug 262) |

A third batch ran on a later commit, which also has the fix of bug 204. In each variant, the first answer selects the monitor.

| Timeout | Boot, s | Restart, s | False mark-downs after the restart |
| --- | --- | --- | --- |
| From the smaller of the last two delays | 25; 22; 22 | 59; 46; over 60 | 0; 0; 7 |
| Adaptive only until the join | 30; 24; 18 | Over 60; 59; 37 | 14; 0; 0 |
| 5 s until the join | 27; 18; 22 | Over 60; 49; 59 | 2; 0; 0 |
| **2 s, as in 0.4.0 (adopted)** | 30; 24; 22 | Over 60; 38; over 60 | 0; 0; 4 |

So the wrong guess was that the timeout mattered. The gain comes from staying with the monitor that answers first.

One encoding can serve every base epoch as a prefix, because protobuf merges repeated occurrences of `update`. That passed its unit test, but needed a hand-written
encoding of `base_epoch = 0`, and the load generator's parser expects one occurrence. It was dropped without a valid measurement.

## What remains

The targets are 10 s for the boot and for the restart, with no write above 100 ms. The slowest write takes 0.9 to 1.8 s, and the slowest boot ended with 1,361 daemons shown
as stalled (`network`). Each daemon received 760 kB. With [the compact map](compact-map.md), the boot takes 17 to 20 s, and handshakes limit it.

By reading, the restart is a different problem: every daemon dials all five monitors, and each monitor discards the handshakes above 256. These daemons have no peers that could vouch for them,
so the few that wait longest are marked down. Release 0.4.0 has no figure in these runs, because its boot does not finish. An earlier measurement without neighbor reports took 33 s.
