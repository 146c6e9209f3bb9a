# Bug 375: a request's timeout sometimes omits why it was refused

`MonitorDiskTest.FlippedBitInStoreIsNeverServed` failed once under AddressSanitizer. A read of the damaged key had timed out without naming the checksum error.

The first guess was a test timeout that is too short for a sanitizer. The monitor's log refuted it: the read had been refused two seconds before the timeout.

The client alternates between a probe, which that monitor accepts, and the read, which it refuses. The timeout's message described only the link's latest exchange.
If the deadline fell while the probe was in flight, it said "no answer". If it fell just after, it blamed a slow link.

A request now keeps the cause of its own last refusal, and its timeout names it. A monitor that has refused within the last second is no longer described as giving no answer.
`RequestRouterTest.TimeoutNamesTheCauseOfAnEarlierRefusal` holds the client in the second state. The disk test is unchanged.
