# The audit of 0.2.0

A model that wrote none of the product ported [the audit](audit.md) to the channel rule. It added checks of calls, dropped
confirmations, paused peers, watches, revocation and member changes.

On the final code, seed 1, 22 of 23 scenarios passed. No other seed was run on it.

| Finding | State |
| --- | --- |
| `replay_deep --seed 1`: `connection_lost`, a disconnect of under 1 ms with no fault. It matches A14, in which both sides dial a new session. Every message was delivered | Open |
| `store --seed 6`: running clients permanently refused a wiped monitor whose clock was set back | Fixed in 0689840, with an integration test |
| `membership --seed 1`: a monitor that consensus had fenced did not exit | Fixed in 1b2e5a0 |

The auditor compared the replaced tests with those of fb4590c. The ring and replay tests and the history checker are at least as strict.
Two tests are weaker: a pause that causes no election is 480 ms instead of 1 s, and a daemon's full send queue is tested only in a unit test.
