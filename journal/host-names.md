# Where host names are resolved

Names were resolved while the configuration file was read, and a reload read it on the consensus thread. A DNS outage during
a renewal stopped writes for 30 s, and one missing name of five stopped every start.

A resolver in the configuration layer would have needed wiring in monitors, clients and daemons, and again for addresses
from the member list. The messenger resolves instead, so `update_peer` takes a name, and dial failures are at hand. Each
name has a detached thread, because `getaddrinfo` cannot be cancelled and a shared pool fills up with hung lookups. An
asynchronous DNS library would bypass `nsswitch.conf`.

The first version still hung clients for 100 s: they parsed the monitors' announced addresses with the resolving parser, on
their dispatch thread. The test with a DNS server that never answers found it. In a 40 s outage the longest gap between
writes is now below 0.1 s.

A daemon with 2,400 host names had 2,404 threads. Now a pool of up to 32 grows while lookups hang, and names whose last lookup failed get
only half of it. The cost: more than 32 names that hang for the first time delay the other lookups by the resolver's timeouts.
