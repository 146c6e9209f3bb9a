# Bug 411: no zone yielded if most peers were across the cut link

A daemon that gets no answer from two thirds of its peers is probably at fault itself, so it reported none of them. If replication mostly crosses a zone link, a cut makes
every daemon of both zones look like that. The zone rule then had no evidence, and both zones stayed stalled.

Such a daemon now sends its list, and the leader uses it for the zone rule only. That rule needs many independent bad paths, so one isolated host cannot trigger it.

**That alone fixed one seed of eight.** An isolated daemon also expected no ack of its report, so the subscribers of a monitor across the link changed their monitor late.
It now expects one if an unanswered peer is in another zone.

Test: `ZoneLinkTest.OneZoneYieldsIfNearlyAllPeersAreAcrossTheLink`.
