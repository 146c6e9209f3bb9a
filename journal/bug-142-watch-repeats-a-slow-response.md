# A watch repeated a slow response without end

**Found by** the tester of histories, a model.

**Symptom.** With `request_timeout` 2 s, behind 500 kbit/s and a queue of 5 s, a watch had not returned a change of 400 kB after 40 s, and reported an outage of a healthy cluster.

**Cause.** The fix of [bug 102](bug-102-watch-retries-never-drain.md) keeps the request while the leader answers probes. In a deep queue, those answers wait behind the response. The request expired,
its response was discarded on arrival, and the next request fetched it again. With a timeout below 1.5 s, the request could also expire before the first probe.

**Fix.** Data on the request's connection, while a probe waits there, also extends the deadline. A watch probes at least three times in each `request_timeout`. The same run then had the change after 6.6 s, with no outage. One run each.

The measure of [bug 114](bug-114-slow-link-duplicates-a-request.md) could not be used unchanged. It added up bytes without a limit of time, so keepalives of a hung monitor would have hidden a real outage
from a watch with a long timeout. It now needs 1 KiB within a second.

**Tests.** In `RequestRouterTest`: `WatchAcceptsAResponseThatBlocksASlowLinkForLongerThanTheTimeout`, `WatchReportsAnOutageOfALeaderWhoseConnectionStaysOpen`, and the end of `LeaderIsReachableWhileItsConnectionCarriesData`.

**Cost.** An outage shows later by the time in which that connection still carries data. More probes with a timeout below 4.5 s.
