# The runbooks on separate hosts

The tests in `tests/integration/operations` run on one loopback address, as one user, in the administrator's own directory.
That hides whatever concerns copying files. So the pages of `docs/operating` were also followed step by step, from the unpacked
package: 10 network namespaces on a bridge, 5 monitors and 5 load daemons (1,000 writes/s each) running as `nobody`, and a
300 MiB store. A Python client that kept its original configuration ran 8 compare-and-set loops. The machine was shared.
The processes were started directly: systemd and ssh were not tried.

| Runbook | Writes | Failed | Slowest write | Also |
| --- | --- | --- | --- | --- |
| Rolling restart of the monitors | 12,038 | 0 | 565 ms | The map epoch did not change |
| Rolling restart of the daemons | 18,150 | 0 | 120 ms | |
| A monitor on a new address | 4,974 | 0 | 34 ms | It copied the store in 0.83 s |
| Renewal, then a forced rebind | 6,665 | 0 | 33 ms | The incarnation and the sessions stayed |
| Backup | 5,230 | 0 | 131 ms | 1.1 s to write it, 0.9 s to restore 3 monitors |

The bugs are in [bugs-client.md](bugs-client.md). The pages lacked the file owner, the systemd steps, a way to confirm a
daemon's reload at the default log level, and the fact that a restored map still shows the old daemons as up.

**Left as it is.** `seqlink status` takes its full 2 s when a monitor refuses connections. Failing at the first refusal would
show a monitor as unreachable during an ordinary reconnect. A certificate's expiry is a log warning and not a metric, because
the messenger does not expose its current certificate.
