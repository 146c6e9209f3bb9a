# Bug 198: one tenant's idle clients kept all others from the monitors

With 4,096 descriptors, 512 idle clients of one certificate excluded every other client. Those reported "no quorum answered", and `seqlink status` exited with 0.

**Cause.** A peer group admitted sessions in the order of arrival. It closed a further connection without a frame, and only logged why.

**Fix.**

- A refusal is a `CLOSE` with the cause `peer_limit`, so the client's error names the limit. Release 0.4.0 ignores that frame during a handshake, but would log a new frame type as a protocol error.
  The price is that the client does not learn the number; `seqlink status` shows it.
- A monitor's status has its last refusal for 10 s, which makes the cluster unhealthy, and `seqlink_monitor_refused_sessions_total` counts them.
- A full group is divided max-min fairly among certificate names (`TenantTable`). A client evicts the newest session of the largest tenant, if that has at least two more than its own.

| Option | Why not |
| --- | --- |
| A fixed fraction for each name | A deployment with one shared certificate would lose capacity at its upgrade, and a few greedy tenants would still fill the group |
| Admitting a name while it has fewer sessions than remain free | The same loss, and with 512 sessions ten greedy tenants leave none |
| Evicting the most idle session | A watch or a map subscription is idle and in use. The newest is the likeliest leak, and an evicted client cannot displace an older one of its own name |

A tenant that only exceeds its own share also makes `seqlink status` exit with 5, although the others are served. The monitor cannot tell a leak from a deployment whose clients share
one certificate, and there the refusals stop real work. The status names the tenant.

**Tests.** `SessionLimitTest` and `TenantTableTest`. The simulators do not run `Runtime`, so the second is a randomized test of the rule alone.

**Not changed.** A client still has a session with every monitor, and a monitor at most 16,384 of them.

**Result.** Beside the 512 idle clients, another tenant gets the map, and its first write takes 36 ms.
