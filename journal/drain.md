# A shutdown drains

## Problem

A daemon closed its sessions as soon as its mark-down was committed ([bug 927](bug-927-shutdown-leaves-unknown-outcomes.md)). It must instead serve until its peers have stopped
calling it. The question is how it knows that.

## How a daemon knows that its peers have the epoch

| Option | Verdict |
| --- | --- |
| Serve until no message has passed for 20 ms | The prototype. It guesses: a peer whose map is 30 ms late still loses a call, and a peer that ignores the map keeps the daemon until the timeout |
| The monitors report who has the epoch | They know what they have sent, and not what an application has seen |
| A new frame that asks for the peer's epoch | Not built. Release 0.5.1 would not answer, and the first rolling upgrade is where it matters |
| **A message with that `min_map_epoch`** | Chosen. The receiver fetches the epoch at once, and dispatches the message only after `on_map_change` has returned |

That message is the rejection of call 0, which never exists. So no handler sees it, and the library confirms it, in every language and in release 0.5.1.
It uses the highest channel, like every rejection. Channel 0 would have left a gap in the sequence numbers that applications see, and queues behind requests.
The price is that a peer which cannot get the epoch also holds the later messages of channel 7. So without a committed mark-down, the barrier has no epoch.

## When the work has ended

"All sessions are idle" may never hold, and cannot be read atomically. A `WorkMark` records what one session has received, accepted and called so far, and that work only shrinks.
One pass marks every session and waits for all marks. A second pass covers the replies that the first has caused.

A peer's backlog that waits for credit is invisible to a mark, so the passes repeat until no further call arrives, for at most half of the time. After that the daemon
rejects calls with `unavailable`. It is not `shutting_down`, which tells a caller that its own messenger has stopped.

## The last round trip

A peer that ignores the map can always have a call on the wire when the session closes. No wait removes that. But the daemon knows that it has not dispatched that call, so its
`CLOSE` now says so, like HTTP/2's `GOAWAY`, and the caller gets `is_never_sent()`. Release 0.5.1 reads an unknown cause as an ordinary close, so this needs no negotiation.
The simulator's check that a `never_sent` message is never dispatched covers it. If the daemon still holds a delivery of that session, the close is an ordinary one.

## Who runs the handlers

A C program has detached its loops before it closes its context, and a C++ program with an `ApplicationLoop` calls `shutdown` from that loop's thread. So the drain runs each loop that no other
thread has attached. It cannot run the application's own event sources. A daemon that completes its disk writes in that same loop needs a drain that does not block, which is not built.

## Measurements

51 daemons on four shared cores. One gets and sends 4,000 calls a second, which take 5 ms each. Six shutdowns of each version, alternating in pairs, before the change of `CLOSE`.

| | Calls with an unknown outcome | Other failed calls | Duration of the shutdown, ms |
| --- | --- | --- | --- |
| 0.5.1 | 6 to 26 | 0 | 16 to 29 |
| Drain | 0 | 0 | 22 to 39 |

With 200 peers on the same cores, two shutdowns took 95 and 116 ms.

## Limits

- The drain waits only for connected sessions, and not for daemons that are flagged or have failed. A paused client makes it last for `drain_timeout`.
- The library cannot know that an application will still answer a request which it has confirmed.
- Clients and plain messengers do not drain. Their `shutdown` still fails their calls at once, which programs rely on.
