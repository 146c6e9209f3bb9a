# A client misses that its write was lost

Found by the testers of the operator's tools and of the clients, two models. After a forced recovery, a client read the value from before its own
confirmed write, with no error.

Each link had a flag that its monitor's history included all that the client had seen. An `OK` for an old probe set it, although the client had seen
later writes through another monitor meanwhile, and later probes then omitted the position.

The flag is gone, and every probe carries the position, which the leader checks in memory. An `OK` counts only if the client has seen nothing since the
probe, or if the response has the same leadership and no lower index. Otherwise the client probes again.

Test: `RequestRouterTest.ReadFailsIfAMonitorThatWasVerifiedEarlierLacksASeenWrite`. A late answer costs one more round trip.
