# Bugs found while building the load harness

| Bug | Found by | Fix |
| --- | --- | --- |
| No session reconnected: every resumed TLS handshake failed with "session id context uninitialized" | The first run of `smoke`: 36,962 lost, 68 stalled, 34 slow reconnects | Set a session ID context on the TLS context and on the pre-shared sessions |
| 136 confirmed writes were reported above every monitor's applied index | The first run of `smoke` with monitors | The harness ended monitors with SIGKILL before the dump, when the latest writes are only in the log. It now sends SIGTERM |
