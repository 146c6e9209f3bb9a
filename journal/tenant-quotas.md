# Quotas for tenants

**Problem.** Only stored keys had a [quota](bug-206-unlimited-stored-bytes.md). A tenant with many clients could fill a monitor's table of watches, and store 1 MiB of results for each transaction.
The daemons' limits for tenants had to be set by each daemon's program.

One record in the access policy holds all limits of a name. Each is resolved separately, so a tenant's own byte limit does not remove the session limit of `client.*`.

## Watches

| Option | Verdict |
| --- | --- |
| Each monitor counts what it holds | Kept only as a backstop. Watches are spread over five monitors, so a quota of 10 would allow up to 50, and the excess would be served late instead of refused |
| The limit applies to each client | Not built. A leak of clients passes it |
| Each client reports its count to the leader | Kept. The count travels with its probes and watch requests, and a close sends one more request |

The first version relied on the probe that follows a failover. A client whose follower forwards for it need not send one, and 6 of 90 test runs lost a count.
The second also reported every 2 s while the client sent requests, which missed [idle clients](bug-530-watches-uncounted-after-failover.md).

## Stored results

They have an allowance of their own. In the quota of the keys, a put would fail for results that the tenant cannot delete. Results of up to 256 bytes are free, so locks work at the limit.
A result used to end with its page of 32 requests, so one sequential client kept up to 32 MiB. It now ends with the client's next write.

Retry records have [a third allowance](bug-532-uncounted-retry-records.md).

## Sessions

The default stays [a fair share](bug-198-one-tenant-takes-all-sessions.md). Any fixed number would break a deployment whose clients share one certificate.

## From the monitors to the daemons

| Option | Verdict |
| --- | --- |
| In the map | Not built. Every client would read all tenants' names and limits |
| In the directory that monitors push | Not built. One change would send the whole table to 2,400 daemons: by estimate 200 MB with 3,000 tenants |
| Each status states a version, and the monitor answers with the changed records | Kept. It needs no state for a daemon. Only a removal or a forced recovery sends the whole table |

`QuotaUpdatesTest` runs that against lagging monitors, loss and reordering.
