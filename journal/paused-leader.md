# Replacing a paused leader in 400 ms

## Problem

A paused leader stopped commits for 650 ms: the `election_timeout` of 600 ms, 30 ms for the first candidate's turn, and the election.
The timeout cannot simply be halved. A leader on saturated CPUs is often silent for 300 ms, and each election makes the failure detector collect its reports again.

## Options

| Option | Verdict |
| --- | --- |
| An `election_timeout` of 330 ms (not built) | Pauses of up to 480 ms on all monitors must cause no election, and one test checks that |
| Heartbeats from a thread of their own (not built) | They would also keep a leader whose node hangs |
| 330 ms while everything has been punctual, and 600 ms for 10 s after any delay of 50 ms | Kept |

Overload shows as short delays first, of the leader's messages or of the follower's own ticks. A majority must have seen none. The price: the first stall
of an otherwise punctual leader causes an election after 230 to 330 ms, and a leader that fails under overload is still replaced only after 650 ms.

A client would have asked the other monitors only 400 ms after its request, so it now does after 350 ms.

In the simulator, 100 of 100 seeds commit again within 400 ms of the pause. Three pauses of real monitors took 389 to 391 ms until a client's next write.
A run of 5,928 daemons on 500 virtual machines ended in term 2: its only elections were the first one and that after a restart of all monitors.
