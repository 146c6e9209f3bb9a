# A backlog on a slow link was never delivered

**Found by** the tester of sessions, a model.

**Symptom.** 25 MiB for 200 peers on 10 Mbit/s: 10% after 100 s, and 3,023 reconnects.

**Cause.** Only a whole record of up to 65 KiB counted as progress. A connection that needed over 3.5 s for one was replaced, which discarded the record.

**Fix.** The tester's script now drains in 25 s, where the link needs 21 s. One run had 101 reconnects.

- Bytes of an incomplete record count like a frame, and their receiver sends keepalives.
- A sender keeps its connection while TCP acknowledges parts of a backlog. Its peer still counts as silent, because a paused process's kernel acknowledges too.
- After a paced connection has failed, fragments keep to the batch size. That covers a peer of an older release, and a proxy.
  Cutting them always had made [small messages need several batches](replay-pacing.md).

**Failed attempts.** The first version counted any new byte. A corrupted record size then made the peer's keepalives extend one record without end, and
`SecurityTest.CorruptRecordClosesOnlyItsConnection` hung. Now it takes 1 KiB, and a sender closes a connection on which its peer reports no data for `connection_timeout`.
Behind a relay, the small fragments then never started, because pacing had ended with the last write. They now depend on whether the connection was ever paced.

**Tests.** `BadPathTest.RecordsThatTakeLongerThanTheTimeoutArriveAtTheRateOfTheLink`, for which the simulator's slow link now delivers parts of records, and
`BulkReadTest.RecordThatTakesLongerThanConnectionTimeoutIsDelivered`.

**Cost.** Two system calls in each tick while a peer's answer is late. Behind a proxy, which hides TCP's progress, a very slow link still reconnects, but advances.
