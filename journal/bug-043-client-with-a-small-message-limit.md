# A client with little memory got "no quorum" for large reads

**Found by** the testers of guards and of the clients, both models.

**Symptom.** With 256 MiB of memory and one value of 16 MiB, `kv get`, `kv list` and `kv watch` exited with 3 beside a healthy
cluster. With `inbox_limit_mib = 64`, so did a list of 100 values of 100 kB.

**Cause.** The leader ignored the client's message limit, and closed the session when its response was refused.

**Fix.** Each read carries the client's limit. The leader ends a page or a watch's response before the first entry that does not fit.
If that is the first, or any other response is too large, it answers `INVALID_ARGUMENT` with both sizes, and with the key of a
page or a watch. It works through a forwarding follower too. The client also checked its requests against the wrong channel's limit.

**Tests.** `ClientLimitsTest`.

**Cost.** 5 bytes for each read. A client or a leader of an earlier release behaves as before.
