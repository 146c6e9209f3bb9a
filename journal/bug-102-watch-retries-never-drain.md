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

**Limit.** A `get_value`, a `list_keys` or the first request of a watch still ends at its timeout, and its response is still sent.

**A second trigger,** from the tester of access, a model: a forwarding follower expired each watch after 10 s, and then discarded its response. Of 120 watchers behind 100 Mbit/s, 65 lacked
the change after 100 s and 1,130 MiB. While responses arrive that are at least 7 s old, the follower now keeps its watches pending, for at most 2 more minutes, because a response can also be lost.
All 120 then had the change after 43 s and 488 MiB. A backlog of more than 130 s still causes retries. Passing late responses on was rejected on paper, because the retries' copies would still follow.
The test is `ClientServiceTest.ForwardedWatchesStayPendingWhileABacklogOfResponsesArrives`.
