# Session frames in the first flight, and resets on the same connection

## Problem

In 0.1.0 a reconnect needed up to two round trips of session handshake after TLS, and every reset closed its connection.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a dialer know which early messages were taken? | Credit for early data, and a frame that rewinds the rest | The acceptor writes its `RESUME` after it has read them, so its positions already cover them |
| When is early data sent? | On every dial: to a restarted peer it turns `never_sent` into `maybe_delivered`, and on a path that drops large packets no handshake would pass | On the first dial after a short outage |
| Two early dials cross | The later one wins: its `RESUME` can be outdated by then | The controller's wins |
| Who opens the epoch after a `CLOSE`? | Either side, with implied credit: no round trip, but two sides would count epochs | The controller. At first it asked for a `HELLO`, which took 5 records; without that, 3 |
| Does a retirement keep the connection? | Yes: the next session would wait 5 s on a connection to a process that is usually gone | No |
| A rebind | Move the byte stream to the new connection without a pause: the receiver must hold one connection until the other has ended | The ordinary handshake, which holds messages for at most one round trip |
| A connection in TCP's retransmission backoff | A shorter `connection_timeout`: it ends connections that are merely slow | Dial beside it after 3.5 s of silence |
| Fewer packets for an idle session | A keepalive with an immediate answer, 3 packets for 4: it needs the wakeup that [idle-cost.md](idle-cost.md) removed | Unchanged |

## Bugs that the simulator found

| Bug | First seen |
| --- | --- |
| A replacement that fell back to the full handshake left the session reported as connected, with no connection | Seed 1,217 |
| A follower dialed although it had a spare connection, after a `RESTART` arrived on that one | Seed 168,964 |

## Open

When both sides dial a new session, the second `HELLO` can replace the first connection, and the follower reports a disconnect of about 0.1 ms.
Refusing an outdated `HELLO` for 100 ms after an activation did not remove every case, so it was not kept.
