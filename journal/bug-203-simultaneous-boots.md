# A simultaneous start of 10,000 daemons does not finish

Five monitors share three CPUs, and 10,000 daemons without threads of their own share three more. All start within 1 s. After 60 s, about half have joined.

**Cause.** Two feedback loops.

1. A daemon changed its monitor after a fixed 2 s without a heartbeat. A heartbeat follows the map's update on the same channel, so a daemon left the monitor that was
   sending it the map, and the next one paid for another handshake and another copy. A late answer from the first did not stop that.
2. A monitor cached 16 updates by exact base epoch, and cleared all on overflow. Lagging daemons have many base epochs, so most updates encoded the map again.

**Fix.** The first monitor that answers stays the daemon's monitor. The timeout is twice the delay of the latest answer, from 2 to 16 s, and falls by a quarter with each
timely answer. Monitors round the base epoch down, so that the number of changed entries has three significant bits.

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
| **The same without the doubling** | 27; 16; 17 | 11,000 to 12,000 | 51; 28; 32 | Adopted |

One encoding can serve every base epoch as a prefix, because protobuf merges repeated occurrences of `update`. That passed its unit test, but needed a hand-written
encoding of `base_epoch = 0`, and the load generator's parser expects one occurrence. It was dropped without a valid measurement.

## What remains

The targets are 10 s for the boot and for the restart, with no write above 100 ms. The slowest write takes 0.6 to 1.2 s, and the slowest boot ended with 722 daemons shown
as stalled for lack of an update. Each daemon still receives 760 kB, so the compact map comes next. With the monitors on two CPUs of a busy machine, no variant that was
tried there finished in 60 s; the adopted one was not tried.

A daemon whose monitor fails in the first seconds after a slow answer waits up to 16 s before it tries another, not 2 s. Its peers vouch for it meanwhile.
Without peers it can be marked down: see [bug 262](bug-262-outage-raises-the-monitor-timeout.md), whose fix is later than the measurements above.
