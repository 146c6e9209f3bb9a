# Acks, credit and memory

## Problem

At 200 peers a packet costs 25 to 50 us whatever it carries, so an ack or a credit grant in its own packet doubles the
cost of a request. Memory must stay within one limit while any number of peers are stuck, and a 64 MiB message must still
get through.

## Options

These were compared by reasoning; the simulator's mutations (`session-simulator.md`) show that each rule is needed.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to ack | A delayed-ack timer: a timer operation for each message, and a packet for each idle session | With the next record or keepalive. Its own packet only on request, or when a quarter of the window is free. The cost: a confirmation that nobody asked for can take 2 s |
| Who owns credit | The session: a cut connection loses grants in flight, so both sides would need to agree on them again | The connection. `RESUME` starts from a fresh grant |
| Dividing the limit | Equal shares: 1.3 MiB for each of 200 peers allows no large message. One pool: stuck peers take all of it | A reserve, a pool under a dynamic threshold, and an overflow area for one maximum-size message, later replaced by [a reserve for each channel](channel-classes.md) |

## Wrong guess

A channel could borrow 32 MiB whatever the state of its peer. In `pause-overload` no send was then ever refused: queues
to paused peers grew for 30 s, and the application got no signal. A peer that has been silent for half of
`connection_timeout` now gets only the small allowance, and the same run counts 85 refused sends.
