# Bug 908: a monitor outage moves every daemon to another IP family

**Symptom.** The monitors' names had an IPv6 and an IPv4 address. After they restarted, daemons with a wildcard listener advertised their IPv4 address, and IPv6 clients reached none.

**Cause.** A daemon advertises the source address of its route to a monitor, and looked only at the address that was being dialed. Failed dials rotate that address.

**Fix.** `AdvertisedIpSelector` remembers a monitor address that has connected, and the daemon keeps its address while the route to that one has it as the source. The rotation also ends
where it began, so a daemon that *starts* during an outage usually connects to the name's first address, like the others.

| Other option | Why not |
| --- | --- |
| Keep the address while the machine has it | A daemon that started before its storage network would stay on the wrong one |
| Consider every resolved address from the start | With an IPv6 route that drops packets, the daemon would advertise an address that nobody reaches |

**What remains.** A daemon whose first connection happens to use the other family advertises that one. `advertised_ip` fixes the choice.

**Tests.** `test_dual_stack_names.py` makes a daemon reconnect by the other family. `PeerResolverTest.PeerReturnsToItsAddressAfterEachRecordHasFailed`.
