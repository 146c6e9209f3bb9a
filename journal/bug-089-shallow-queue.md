# A paced replay over a shallow queue lost connections

**Found by** the author of the [paced replay](replay-pacing.md), a model.

**Symptom.** 4 of 96 seeds of `ReplayLossTest` replaced a connection.

**Cause.** The window lost packets often enough that one record was dropped several times in a row.

**Fix.** Both earlier candidates are applied: growth of 1/128, and halving at a batch's second retransmission. The [window's minimum](bug-115-pacing-on-lossy-path.md) bounds what they cost on a lossy link.

| 96 seeds with each of the two drop rules | Failed runs | Of those, over the test's drop count | Replaced a connection |
| --- | --- | --- | --- |
| Growth of 1/128 | 4 | Not separated | At least 1 |
| Both | 4 | 3 | 1 |

**Test.** `ReplaySchedulerTest.SecondRetransmissionOfABatchHalvesTheWindow`. `ReplayLossTest` still runs three seeds.

**What remains.** Seed 90 of `queue_is_overfull` replaced a connection just after its backlog had drained. The cause was not found. After later changes of the protocol's timing, none of the 96 seeds of that rule did so, which may be luck again. In seed 47, 3,072 of 3,260 drops were in the first 2 s, during the handshakes.

A later sweep ran 400 seeds with each drop rule, and about 290 more runs after the idle keepalives had changed. **None replaced a connection,** so there is no seed to pin and nothing was changed.
Seven of the 800 exceeded the test's drop count, by 2 to 32%: seed 163 of `record_must_fit`, and 27, 47, 66, 82, 100 and 197 of `queue_is_overfull`. Those drops were not traced.

**Later.** [One limit for each connection](replay-pacing.md#one-limit-for-each-connection) replaced the window. With it, none of 193 seeds of `record_must_fit` replaces a connection.
A full queue still drops packets, so one of them can be dropped five times in a row.
