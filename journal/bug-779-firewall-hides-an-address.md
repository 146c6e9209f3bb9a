# Bug 779: a firewalled address looks healthy

**Fixed in part.** It is a known issue of release 0.5.0. No daemon reaches another host in the address's network, or the cluster has one host.

**Why the cluster cannot decide it.** A firewall that admits only clients is a [supported deployment](../docs/concepts/failure-detection.md#missing-evidence). One that admits nobody gives the daemons and the monitors the same packets, until a client dials.

| Option | Result |
| --- | --- |
| `seqlink status` dials each address that only its own host has reached | Rejected on paper. The administrator's host need not be in the client network, and a correct deployment would then be unhealthy permanently |
| The same, but a failure counts only beside an open port in that network | Rejected on paper. A firewall may admit the administrator to some racks only ([bug 37](bug-037-client-network-for-each-rack.md)) |
| The same, but only beside an open port of that IP address | Built (`tools/cli/port_check.cc`). The daemon list has a new field for those daemons |
| Clients report their failed dials | Not built. It is a new protocol, and a client with a wrong route could make a healthy daemon unverified |

**Tests.** `check_port_that_a_firewall_blocks_for_other_hosts` drops one port and rejects another. With all ports blocked, it requires a healthy status.

**Cost.** In such a deployment, `seqlink status` connects to each daemon that shares its IP address with another. It takes 0.3 s longer if those packets are dropped, and 1.2 s if a port is blocked.
A firewall that admits the administrator to only some daemons of one address now makes that status fail.

**A regression, fixed.** A tester, a model, saw 1 of 40 calls fail with 5% and with 10% packet loss toward the daemons, and the check ignored `--timeout`. One connect had 1.5 s, which allows only two SYNs.
A port now counts as blocked after ten failed connects, each beside a successful one to the same IP address. `check_port_whose_connects_are_often_lost` fails without that. With six daemons on one host:

| Loss toward the daemons | Calls that reported a daemon, before | After |
| --- | --- | --- |
| 10% | 6 of 80 | 0 of 80 |
| 30% | 17 of 30 | 0 of 30 |
| 30%, and one port is blocked | 5 of 5 | 5 of 5 |
| The same with `--timeout 0.5` | 5 of 5, after 1.54 s | 3 of 5, within 0.54 s |

A check that `--timeout` ends reports nothing, as release 0.5.0 does.

**Open.** All ports of an address are blocked, or the administrator has no route to it, or is on that host. The check also ends at a batch of 256 addresses of which none accepts. The monitors' metrics do not show a blocked port either.
`DetectorKnownIssueTest.ClientAddressesThatNoOtherHostReachesShow` is the expected failure.
