# A leader that others cannot reach

## From the other monitors

A leader that was cut off stopped writes for 3 s. The followers had elected another after 0.6 s, but the old one answered its
clients' probes until it stepped down. If only the replies are lost, its heartbeats also keep the followers from an election.

| Option | Verdict |
| --- | --- |
| Step down after `election_timeout` | Not built. A stall of the followers alone would then cause an election |
| Send nothing while isolated | Not built. Followers only answer, so after a lost heartbeat nothing would end the isolation |
| A new flag in the rounds | Release 0.2.0 refuses unknown flags |
| `is_reply_requested` in the rounds, which did not use it; no appends; clients are sent away | Kept. A follower of 0.2.0 ignores the flag, and waits as before |

Seconds until the next write, three monitors behind `nft`, three runs each:

| Fault | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Paused | 0.67 to 0.68 | 0.66 to 0.67 |
| Both directions | 2.83 to 2.97 | 0.57 |
| Its outgoing packets | 2.90 to 2.98 | 0.59 to 0.65 |
| Its incoming packets | 2.98 to 3.01 | 0.78 to 0.86 |

The last is slower, probably because TCP sends until its first timeout, and then holds the flagged round back.

## From clients

| Option | Verdict |
| --- | --- |
| The leader resigns when clients report it unreachable | Not built. Any client could force elections, and no leader suits two clients that reach different monitors |
| Followers always forward | Not built. It puts all client traffic on the sessions of consensus |
| A follower forwards for a client whose probe of the leader is 1 s old | Kept. The first write took 1.1 s; before, none succeeded |

## At a wrong address

A learner dials the leader, so its session says nothing about its address. The leader now dials it with a short-lived client
messenger, which checks the name and needs nothing new from the learner. A bare TCP connect would accept any program at that port.
