# Bug 779: a firewalled address looks healthy

**Open.** It is a known issue of release 0.5.0. No daemon reaches another host in the address's network, or the cluster has one host. No code was attempted.

**Why the cluster cannot decide it.** A firewall that admits only clients is a [supported deployment](../docs/concepts/failure-detection.md#missing-evidence). One that admits nobody gives the daemons and the monitors the same packets, until a client dials.

| Option | Result |
| --- | --- |
| `seqlink status` dials each address that only its own daemon has reached | Rejected on paper. The administrator's host need not be in the client network, and a correct deployment would then be unhealthy permanently |
| The same, but only if that host reaches another daemon in the network | Not built. It finds one blocked port beside open ones, but not a blocked network, and needs a new field in the daemon list |
| Clients report their failed dials | Not built. It is a new protocol, and a client with a wrong route could make a healthy daemon unverified |

**Test.** `DetectorKnownIssueTest.ClientAddressesThatNoOtherHostReachesShow` is an expected failure.
