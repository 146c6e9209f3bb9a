# Bugs found while building the load harness

| Bug | Found by | Fix |
| --- | --- | --- |
| No session reconnected: every resumed TLS handshake failed with "session id context uninitialized" | The first run of `smoke`: 36,962 lost, 68 stalled, 34 slow reconnects | Set a session ID context on the TLS context and on the pre-shared sessions |
| 136 confirmed writes were reported above every monitor's applied index | The first run of `smoke` with monitors | The harness ended monitors with SIGKILL before the dump, when the latest writes are only in the log. It now sends SIGTERM |
| A cold start of 2,400 daemons at once stopped making progress | `storm-full` | See [dial-congestion.md](dial-congestion.md) |
| Some failed handshakes were logged as a refused certificate within one cluster | The monitors' logs in `storm-full` | See [handshake-cost.md](handshake-cost.md) |
| With 6 cores for a load that needs 23, `storm` with monitors had 158 false mark-downs, 4,558 stalls, 3,886 slow reconnects and 8,924 messages unconfirmed after the drain; `pause-overload` had 75 slow reconnects | Runs beside compilers, whose `nice` has no effect across scheduler autogroups | For the mark-downs, see [dial-congestion.md](dial-congestion.md). A load above the machine's capacity still causes stalls and slow reconnects |
