# Channels as dependency classes

## Problem

In 0.1.0 all channels shared one budget. Twelve paused peers stopped 16 MiB messages to a healthy one for the whole pause, and
overloaded client, primary and replica traffic stalled for 36 s or was reset. A deadlock detector, eight allocation levels and an
overflow area tried to repair that ([handler-deadlock.md](handler-deadlock.md)). **`fb4590c` is the last release with the detector.**
Release 0.3.0 replaced the reserves below by [watermarks](watermarks.md).

A reserve for each channel removes deadlocks. Stuck peers are the harder half: an accepted message cannot be dropped, so whatever
is lent at the moment of a pause stays lent.

## Options

Compared by reasoning. The simulator's mutations show that each chosen rule is needed.

| Option | Outcome |
| --- | --- |
| A reserve of one message, lent only for a peer that answered recently | Under overload it is always lent, so the peer that holds it can be among those that stop |
| One more message in reserve for all channels together | Channel 0 can take it and then wait for channel 1 |
| Admit a large message only once the receiver has granted its credit | Inbox memory would wait for send memory, and after a reconnect the reverse |
| Revoke a silent sender's credit in band | Needs a rewind protocol. The reserve covers the first wave, and the connection's timeout frees the credit |
| **Two messages for each channel, of which moving sessions get half** | Chosen. It costs the defaults 1 GiB in place of 256 MiB, and the default maximum is 1/16 of a limit in place of half |

`channel_max_message_bytes` followed, because a program with one large channel should not need 16 times its size.

No design with finite memory survives peers that stop one after another, each with a new large message. The pool and the
reserve absorb that until they are used up; the shares are never affected.

## Wrong guesses

| Guess | Evidence | Fix |
| --- | --- | --- |
| The timeout of a `PING` starts when it is written | A stopped peer's socket is full, so it never started, and that peer kept the head of the queue. 20 of 20,000 seeds | It starts at the tick that wants the `PING` |
| Only a connection holds a receive window | Messages released after a disconnect kept it. 1 of 20,000 seeds | A tick returns it |
| A waiter that does not fit beside stalled holders can be passed over at once | By reading: small messages to slow handlers would refill the reserve indefinitely | It keeps its claim for 10 s while their peers answer |
| A write to the socket shows progress | A paused peer's kernel takes bytes too. With 100 of 200 peers paused, one gap was 847 ms; after the fix, 223 to 404 ms in four runs | It counts only while the peer answers |
| A `send` can ask for memory until it is queued or has enough | Beside stalled holders it was granted a smaller refused size again and again, and never returned. A seed hung, after a million others had passed | Two attempts |
| A window of a quarter, then half, of the pool's free upper half is enough | The pool is now a smaller part of the limit, so two existing tests could not queue what 0.1.0 took | All of it |

## Size

`src/session/` grew from 2,679 to about 3,500 lines, although the detector went. Early data, resets on the same connection, continued
messages, weights, metadata and the progress signals are new. `sizeof` of a `Peer` and its session is 1,496 bytes with one channel and 392 more for each further one, against 2,504
bytes for any number of channels in 0.1.0.

## Paused peers

`seqlink-paused-peers-benchmark`, 100 of 200 peers paused for 30 s. One run each on a busy 32-core machine, before the fix for socket writes above.

| Payload | Healthy messages/s before, during | Longest gap, ms | Fewest messages of a healthy peer | Resident MiB: idle, peak, drained |
| --- | --- | --- | --- | --- |
| 4 KiB | 365,000, 686,000 | 15 | 193,665 | 17, 265, 20 |
| 4 MiB | 355, 655 | 284 | 195 | 21, 353, 24 |
| 16 MiB | 106, 47 | 847 | 14 | 33, 372, 36 |
| 64 MiB | 7.2, 10.2 | 288 | 3 | 81, 465, 83 |
