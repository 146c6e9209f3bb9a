# One large change for many watchers saturated the link permanently

**Found by** the tester of histories, a model.

**Symptom.** With 40 watchers behind 100 Mbit/s and one value of 4 MiB, 8 had the change after 150 s and 1,750 MiB. The others
reported "no quorum" from a healthy cluster.

**Cause.** A watch's request expired while its response was arriving, and the next request queued another copy behind it. Each change
of the client's target also sent a request again on a session where an earlier attempt was outstanding.

**Fix.** A watch's request stays pending while the leader answers probes or other requests. The client remembers each session with an
unanswered attempt, and sends no second one there. With these two changes alone, all 40 watchers had the change after 472 MiB; the
remaining copies came through followers (bug 114). With that fix too, it took 162 MiB.

**Test.** `RequestRouterTest.WatchAcceptsAResponseThatTakesLongerThanTheTimeout`.

**A second trigger,** from the tester of access, a model: a forwarding follower expired each watch after 10 s, and then discarded its response. Of 120 watchers behind 100 Mbit/s, 65 lacked
the change after 100 s and 1,130 MiB. While responses arrive that are at least 7 s old, the follower now keeps its watches pending, for at most 2 more minutes, because a response can also be lost.
All 120 then had the change after 43 s and 488 MiB. Passing late responses on was rejected on paper, because the retries' copies would still follow.
The test is `ClientServiceTest.ForwardedWatchesStayPendingWhileABacklogOfResponsesArrives`.

**Other reads had the same backlog.** A `get_value` or `list_keys` must end at its timeout, and each retry queued another response. After 20 s of retries for 1 MiB at 4 Mbit/s with a timeout of
1 s, a small get failed for another 24.3 s with "no quorum". With these changes it succeeded after 2.1 s, the rest of one response (`RequestRouterTest.RetriedReadWaitsForTheResponseOfTheExpiredOne`).

- The client sends no such read while the response to an expired one is outstanding on that session. Writes and watches continue. The error names the slow response.
- A read carries its remaining timeout, and the leader does not start it later (`ClientServiceTest.ReadThatHasWaitedPastItsTimeoutGetsNoValue`).
- `watch_prefix` asks only whether a change exists, and the watch's own request fetches it, which costs one round trip (`RequestRouterTest.WatchStartsAlthoughItsFirstChangeTakesLongerThanTheTimeout`).
- A follower keeps every forwarded read pending while old responses or bulk data arrive from the leader, without the limit of 2 minutes. A response is lost only by a session reset, which now ends
  them at once (`ClientServiceTest.ForwardedReadsStayPendingDuringATransferUntilTheSessionIsReset`).

Resetting the session at a timeout would also discard the backlog. It was rejected on paper, because it restarts the responses of that client's watches. A get whose response needs longer than
`request_timeout` still fails, as that option says.
