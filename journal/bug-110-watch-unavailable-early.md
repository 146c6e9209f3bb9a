# A watch reported an outage after half of `request_timeout`

**Found by** the tester of histories, a model.

**Symptom.** During a pause of the monitors of 7 s, 14 of 50 watches returned "no quorum answered within 10 s", the first after 5.6 s.

**Cause.** The timeout counted from the start of a request that the leader holds for up to half of it.

**Fix.** It counts from the leader's last `OK` to any request or probe of the client. Adding the wait to the deadline, as the report
suggests, would report a real outage up to 5 s late instead.

**Test.** `RequestRouterTest.WatchAcceptsAResponseThatTakesLongerThanTheTimeout`.

**Cost.** A leader answers probes for half of `election_timeout` after it has lost its majority, so an outage shows that much later.
