# Transactions

**Problem.** A block service on release 0.4.0 could make a write conditional only on the written key. A former leader of that service committed a write after 5 of 10 pauses.

**Decision.** A transaction is one log entry of the new kind `t`, which every monitor executes. A put, a delete and a compare-and-set keep their entry `w`, which must work during an upgrade and in
old logs. `decode_client_command` turns it into a transaction of one operation, so the state machine and the watches have one path.

## What a watch reads

Watches read the log, and one stored bit for each entry. But an entry does not say which keys a prefix covered, or which of several deletes found a key.

| Option | Verdict |
| --- | --- |
| The leader resolves the keys before it proposes | It would have to wait for all earlier entries, which ends pipelining |
| The watch gets "prefix deleted" | A client of release 0.4.0 would take that for one key |
| The store keeps all changes | Every value would be written twice |
| The store keeps the deleted keys, only where the entry gives another answer | Chosen. It keeps the latest 16 MiB, and an older watch gets `not_found`, as after a trimmed log |

The lists cannot be discarded with the log, because each monitor trims at its own time, and the stores must be equal.

A batch is marked by a flag on its last change. A second function that returns a vector was rejected, because Python would need it three times: blocking, as a coroutine and as an iterator.

## The result of a retry

A retry must return what the gets saw the first time, and a result had 17 bytes.

| Option | Verdict |
| --- | --- |
| Storing versions, and reading the values afterwards | Fails whenever a key has changed again, as after every swap |
| The client reads first, and adds conditions on the versions | A busy key starves it |
| Returning the values from the apply thread | A batch of 8 MiB of small entries could hold tens of GiB of results |
| One more record for a result with details, which the leader reads like a value | Chosen. The response gets the flow control of reads, at the cost of one background read |

A transaction of only puts has no details, and so costs no such record. A failure of that read must never look like a refusal, so each becomes `OUTCOME_UNKNOWN`, also at a follower that forwards it.
An exceeded limit is a stored result too. Otherwise a delayed copy of the request could apply after its client had been told that it had no effect.

## Unknown fields

A leader of release 0.4.0 logs the fields of a `Request` that it does not know. With `transaction` in the same `oneof`, a client could have appended one to a permitted put, and upgraded monitors would have
read another operation than the old ones. So entries are parsed as `LoggedRequest`, which lacks it. The leader refuses an unknown kind or field inside a transaction. A lease can therefore become a field of a put, and a
fence or a quota a further kind of condition or `Limit`, under the next feature version.

## A mistake that the simulator found

In the first version, a plain delete also stored its count of deleted keys as a result with details. Its client then got no answer, and the store would have differed from that of release 0.4.0. It failed 12 of the first 20 seeds.
`EveryKindOfWriteGivesTheStoreOfThePreviousRelease` now compares 500 mixed writes with a digest that release 0.4.0 computed.

## Measurements

One monitor and one client shared 3 cores of a busy machine, so only large differences count. Values had 100 bytes, and 256 requests were in flight.

| Measure | Result |
| --- | --- |
| Puts a second, alternating with release 0.4.0 | 45,200, 33,400 and 27,200, against 23,300, 25,500 and 22,300 |
| In one later run: puts; transactions of two puts; of a get and a put | 20,700; 20,500; 24,700 a second |
| The median of a lone one of those | 1.4 ms; 1.5 ms; 2.2 ms |
| A prefix of 10,000 keys, and then its batch at a watch | 75 ms, and 6 ms more |
| 128 puts with 16 MiB together | 139 ms |
