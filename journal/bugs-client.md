# Bugs found by the client's and the operator's tests

| Bug | Found by |
| --- | --- |
| No session could reconnect: every TLS handshake with a pre-shared key failed for lack of a session ID context. A client never reached a restarted monitor, and a daemon that was marked down stayed down. The smoke workload showed it at the same time | `MonitorClientTest.AppliesEachWriteOnceAcrossLeaderKillsAndPauses`, `ClusterCommandTest.MarksDownAndRetiresDaemons` |
| `seqlink::DaemonList` was defined in two public headers with different members | Reading the headers |
| With `SEQLINK_DIRECTORY` set, every `cluster` command ignored `--directory`, so `cluster down -d test` would stop the other cluster. CLI11 applies a variable to every sibling subcommand, and they shared one field | Following the restore runbook after the deployment page, which exports the variable |
| `kv put KEY --file ""`, as from an unset shell variable, overwrote the key with an empty value, and `--config ""` selected the default cluster. `-d ""` aborted. `--timeout nan` and an overflowing `--if-version` were accepted | Trying bad arguments by hand |
| Python's `open_session` could return a new session before the old one's notice was received: the messenger moves on when `on_reset` begins, which is before the notice is queued. It now tracks the sessions that the application knows | Reading. `test_open_session_never_passes_an_unreceived_notice` fails on the old code |
| An interrupted or failed `cluster up` left its processes running, an interrupted `init` left half a cluster, and two concurrent `up` commands could overwrite each other's process ID files | Reading |
| A renewed key that was copied with the wrong owner was never reloaded, because `chown` keeps the modification time. The reloader now compares the status change time | Reading the runbook beside the systemd unit; the fix was checked with processes that ran as `nobody` |
| With standard input closed, `pipe send` hung: its signalfd became descriptor 0 | Running the command |
| `status --wait` succeeded before the daemons of a new deployment had booted, because the map did not list them yet. It has `--daemons` now | Following the deployment page |
| A process with a metrics address took 2 s to stop, in the HTTP server's poll | Timing the rolling restart |
| A client resent every refused value each 10 ms to an overloaded leader | The monitor benchmark, with 256 writes of 256 KiB in flight |
