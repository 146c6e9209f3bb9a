# Bug 207: watches above a client's limit gave no error, and slowed its other requests

**Cause.** The leader holds 32,768 watches of one client, and answers a further one with `OVERLOADED`. Each watch returns its slot every few seconds, so the excess ones got in
eventually and displaced others. The client took each refusal as congestion, halved the window of its reads and writes, and paused them for up to 320 ms.

**Fix.** `watch_prefix` fails with `resource_exhausted` at the limit. A watch that is refused anyway, for example at the limit for all clients, waits 250 ms by itself. Watches never
counted toward the window, and now they do not shrink it either.

Failing `watch_prefix` at its first `OVERLOADED` was rejected: a follower that forwards also sends that code for a brief backlog, and the limit would stay inexact.

**Tests.** `RequestRouterTest.RefusedWatchesLeaveTheWindowOfWritesOpen` and `WatchAboveTheLimitOfOneClientFails`.

**Result.** A client that tries to open 36,000 watches gets 32,768 and an error. Its writes then take 9.2 ms on average, and another client's 7.7 ms.
