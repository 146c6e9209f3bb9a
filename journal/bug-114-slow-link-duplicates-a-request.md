# On a slow link, a client sent one request through several monitors

**Found by** the tester of histories, a model.

**Symptom.** A `kv put` or `kv get` of 1.5 MiB over 2 Mbit/s needs 6.6 s. 6 of 8 such commands failed after 10 s, with their bytes
split over three connections.

**Cause.** The probe waits behind the request's own bytes. After 1 s the leader counted as unreachable, and the client sent the
request through a follower too.

**Fix.** The second starts again whenever the leader's connection has carried another KiB, by the kernel's counters. A paused leader's
kernel acknowledges bytes too, but that delays only forwarding: the client still asks the followers after 300 ms, and they name the
successor. That change of the target repeats no request since the fix of bug 102.

**Test.** `RequestRouterTest.LeaderIsReachableWhileItsConnectionCarriesData`.

**Cost.** Two system calls every 10 ms for each monitor whose probe is more than 100 ms old.

## Through followers

A client that could not reach the leader had the same fault with its followers. After 300 ms it probed a second one, which forwarded the probe, and its `OK` repeated the request there.
The client now asks no other follower to forward while one's forwarded probe is less than 1 s old or waits behind data. It still probes them, so it finds a new leader as before.

On real processes, 4 of 4 writes of 1.5 MiB over 2 Mbit/s failed after 12 s. With the fix, each took 7.6 s. The test is `RequestRouterTest.SlowRequestGoesThroughOnlyOneFollower`.
The cost: such a client leaves a forwarding follower that has paused after 1 s, not 300 ms.
