# A daemon dialed the monitors from an address that they could not answer

**Found by** the tester of deployment, a model.

**Symptom.** With the manual's two networks on one interface, a daemon never booted. With two interfaces, running daemons never reached a monitor that was added on the other
network, and a restarted one could not boot while its `cluster-directory` listed the removed monitor. The search for the same mistake found a third case:
a `MonitorClient` with a daemon's configuration always dialed from `listen_address`, so on the manual's two networks it never connected.

**Cause.** The daemon chose one source address for all monitors, at its start, and from interface names alone. `MonitorClient` made no choice.

**Fix.** The connector chooses for each dial from a daemon's client messenger to a monitor. The default is the old rule, applied to that monitor. No local rule can tell whether the monitor
has a route back, so the listening address and the route's source address alternate after each unanswered connect. A refusal is an answer, so a daemon that starts before its monitors loses no time.
A default that has connected stays, so outages end as soon as before. Two addresses of one subnet never alternate.

Comparing subnets alone would boot the first case at once. It would also cut off a daemon whose firewall admits only its listening address, which works with 0.3.0.

**Test.** `test_monitor_source_address.py`. Four of its five scenarios fail without the fix. The fifth checks that a routed listening address stays the source.

**Cost.** Where the default is wrong, the first connection of a process takes one `handshake_timeout`: such a scenario takes 5.4 s, and one with the right default 1.0 s.
A firewall that answers the default with a refusal looks like a stopped monitor, and caused no alternation until [bug 185](bug-185-rejected-source-address-is-kept.md).
