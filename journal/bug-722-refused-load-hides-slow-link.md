# Bug 722: admission hid a link that carried only part of its load

**Found by** the review of the tests of 0.5.0. It was a known issue, and a regression.

**Symptom.** A daemon behind a link with a fifth of the needed capacity stayed healthy.

**Cause.** A path was slow only if a message had waited for 10 s. Admission refuses the excess, so none did.

**Fix.** `RefusalTracker` adds up the queue that the refused messages would have formed, while the connection is the bottleneck. `SessionStatus` has `congestion_refusal_count` for that.
The first version recognized that bottleneck by unwritten messages, and reported nothing on real sockets: the whole queue fits in the socket. The session now asks the kernel, in each tick with refusals.

Reporting all lasting refusals was rejected on paper. A busy receiver causes them too, and so does every bulk sender that retries until a fast link is full. So that queue counts only up to 16 MiB.

**Tests.** `check_link_that_carries_part_of_its_load` runs with admission again. `PeerObserverTest.LastingRefusalsAreABadPathOnlyOnASlowConnection`. `PeerObserverKnownIssueTest` has the expected failure for a faster link.

**Cost.** A bulk sender whose connection carries under 1.6 MB/s shows that path as stalled. A session that gets more, and still too little, does not.
