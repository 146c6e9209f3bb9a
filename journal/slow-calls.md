# Slow calls

**Problem.** `seqlink sessions` shows the present, and the latency histogram names no peer. After a spike, nothing told which calls were slow, or where they had waited.

A fast call must stay free, so the stages reuse clock readings that exist: the call's deadline, the record's write and read times, and the check of a reply against its deadline.
Only an incoming call needs two more, at its dispatch and its answer. They use `CLOCK_MONOTONIC_COARSE`, whose error of one tick is small beside 100 ms.

| Option | Verdict |
| --- | --- |
| Sample the oldest call at each tick | Not built. Ticks are up to 250 ms apart, and would miss most calls near the threshold |
| The peer returns its stages in the reply | Not built. It changes the wire format, and a timeout has no reply. Each side records its own |
| A ring of the latest slow calls | Not built. Under overload every call is slow, so it would hold a few milliseconds, and all threads would share its mutex |
| The slowest 16 of each second | Kept. The ring covers at least a minute, and a call that does not qualify takes no lock |

The cost was not isolated. With `--pattern replicate --bytes 64` on a busy machine, a write took 8.4 to 11.2 us of user time before, and 8.9 to 12.0 us after, in four alternating runs.
Other changes lay between the two builds.
