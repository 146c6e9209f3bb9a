# Limits of connections

The documents had narrowed these promises, or admitted these limits. A model decided each for 0.4.0.

## Lifted

**The 10 s of a reconnect began up to 20 s late on an idle connection.** Idle keepalives now come every 6 s, so the parallel dial starts after 7.5 s.
`KeepaliveTest.DeadIdleConnectionIsReplacedWithin10SecondsWithoutAMessage` fails with 20 s. The cost is 3.3 times as many idle keepalives; their CPU time was not measured.
An idle session with release 0.3.0 kept its connection for 45 s.

That change made `SilentConnectionIsReplacedBeforeItTimesOut` fail. If only one direction is lost, a keepalive of the peer restarts the silence. So 3.5 s of data that TCP does not acknowledge now start the dial too.

The session simulator's 10 s no longer exempt idle sessions, and only a working connection restarts them. 20,000 seeds pass.

**Closed sockets stayed in the kernel after heavy loss.** 45 s after a loss of 45% had ended, 30 daemons still had 285 sockets in closing states, and a normal count of descriptors. A socket whose bytes are no
longer needed now gets `TCP_USER_TIMEOUT` and `TCP_LINGER2` of 10 s before its close. The count was then normal after 34 s. That is one run each, on saturated cores.

**The audit omitted time limits** in `storm` and in `short`. Both now have all checks, and passed with seeds 1 to 3 on a busy machine.

## Kept

These verdicts come from reading.

| Limit | Why it stays |
| --- | --- |
| Times exclude a process's own pauses, and assume CPU time and spare link capacity | A process that does not run, or a link that passes no byte, cannot finish a handshake. Each attempt still ends after `handshake_timeout`. [Bug 87](bug-087-slow-reconnects.md) has the CPU time that a restart needs |
| A forged refusal costs a backoff and a handshake | The acceptor has lost the secret that would authenticate it. A forger is on the path, and can also drop the connection |
| A false name in a ClientHello delays a dial | Once, for 3.75 s. With the dial's 5 s, that is within the 10 s |
| Unauthenticated connections delay others | Authentication itself takes a slot and CPU time. 1,500 stalled ones cost a client 1.6 s. A flood above the CPU's handshake rate needs a firewall |
| A reader of a process's memory can act as either side of its resumed connections | Resumption rests on a shared secret. Without it, each reconnect needs certificates: 96 CPU-s for a storm of 24,000. That was not tried |
| More than 32 host names that hang for the first time delay other lookups | `getaddrinfo` cannot be cancelled, and one thread for each name gave 2,404 threads. Peers keep their last address meanwhile |
| A paused peer misses the `CLOSE` of a `shutdown` behind a backlog | No bounded wait covers every pause. It gets its notice at `session_timeout` |

## One seed failed the simulator's check

Session seed 430813 failed the tightened check of `session_timeout`, and the check was wrong. The `RESUME` frames that the sender read show no byte of channel 2 for 5.7 s, with a `session_timeout` of 2 s,
although it wrote on that channel. One connection did deliver 12 fragments. The only `RESUME` that followed while the receiver held them was never read, and the receiver then dropped the partial message.
The check counted that frame as progress. It now counts the frames that the sender read, and that finished a handshake or ended the session. So a lost `RESUME` no longer counts as a failed connection either.
