# Bug 37: with a client network for each rack, healthy daemons went down

**Found by** the tester who followed the leads about members, a model.

**Symptom.** Three racks have client networks that are not routed to each other. Daemons without a session in their own rack are down
with `unreachable_address` after 12 s.

**Cause.** One success at any client address enabled an observer's reports about all of them.

**Fix.** An observer reports a client address only in a network from which it has had an answer. A network is a subnet of one of its
interfaces, or else a /24 or /64. Rack labels were not used, because they are optional, and need not match the networks.

**Tests.** `ClientAddressIsUnreachableOnlyInANetworkThatHasAnswered` and `LocalNetworksTest`.

**Cost.** A `client_address` that has never worked is not noticed if no other one in its network answers its observers.

**A regression, found by the tester of the detector, a model.** With one client subnet and a firewall for each rack, a neighbor's success in its own
rack enabled the reports about all racks, and 6 of 6 daemons were `stalled`. A neighbor's client address now counts only after an answer from
that host, and enables no other report (`ClientPortsThatOnlyTheirOwnRackReachesAreHealthy`).
