# Bug 395: a small zone yielded to one faulty host of another zone

The zone link rule counts bad paths that share no daemon, and declares a cut once they cover half of the smaller zone.
One host has enough daemons for that if the smaller zone is about as large as a host. In the simulator, with zones of 4, 4 and 1 hosts,
a host of the first zone lost its peers and kept its monitors. Within 3 s, the healthy third zone was flagged.

A link is no longer cut if one host is an end of all its bad paths. A host that is its whole zone is exempt, so that the rule still
covers three hosts in three zones. Test: `ZoneLinkTest.SmallZoneDoesNotYieldToOneFaultyHostOfAnother`.
