# Attempts to break the mechanisms of 0.5.0

A model that wrote none of them read the code behind each promise, and then ran real processes against it. Each process had its own network namespace, and a small router
between them cut, delayed, throttled or dropped packets for each direction of each pair. Most runs had one core, so this says nothing about speed.

## Found

| Bug | How |
| --- | --- |
| [550](bug-550-c-callback-precedes-call-handle.md): a C callback ran before its call's handle was stored | Reading, and then the random C program |
| [551](bug-551-successor-unfences-revoked-session.md): a successor ended the fence of a revoked key | Reading |
| [552](bug-552-held-request-outlives-the-map.md): a request that outlived its daemon's shutdown was never fenced | The random C program, under a heavy load |

## The store

Six tenants ran gets, lists, puts, compare-and-sets, transactions and prefix deletes, with values of up to 5 MiB. They also held watches and locks. An administrator changed
quotas, map values and the blocklist, followed the event log and took backups. Faults overlapped: an isolated leader, a minority with some clients, one-way and random cuts,
delays of up to 800 ms, 30% loss, 2 Mbit/s, pauses, kills, an empty disk, and a restart of all monitors.

| Check | Against |
| --- | --- |
| Each confirmed write appears once, and no refused one | The watches' history |
| No read precedes a version that any client had seen before it started | The same |
| Each watch has every change once and in order, or reports its gap | The other watches |
| No two holders of a lock see `is_held` together | One clock |
| A tenant's stored bytes, and its quota at each version | A sum over the history, on three leaders and after a restore |
| Each administrative change has one event exactly if it took effect | The quotas and the map, likewise |

Seventeen runs of 30 to 120 s, with three and with five monitors, found nothing. Three of them began on release 0.4.0 and upgraded the monitors among the faults, two removed and added monitors, and one wrote without pause on 16 cores.

Two further runs reported wrong lists, and the check was at fault: release 0.4.0 ends a page of keys after a large value, and it had ignored `has_more`. In three runs, watches reported a gap. The one that was traced was right:
its clients were cut off while over 16 MiB, the configured retention, entered the log. Most of those bytes were writes that a quota refused, because a quota is decided when an entry is applied.

In five of the runs, the monitors were built to declare their leader busy at once, so that reads went to followers. A build whose followers ignored the last three entries of a read index
failed the check once in 40 s, so the check sees such a fault, but a rarer one could pass.

**Lasting faults.** Twelve cuts of 16 s each left every client some path to a quorum, such as one follower. No request failed and no lease of 5 s became invalid.
The longest waits were 3.2 s for a put of 2 MiB and 2.6 s for a watch. A client's map was 4 s late behind a follower on a link of 300 kbit/s.

## Fences and the C API

Three daemons and three clients used only the C API, under AddressSanitizer. The clients took a register from each other, as the fencing guide describes, and kept sending after they had lost it.
The daemons passed requests to a worker and to each other, and kept the highest token across their restarts. Beside the faults above, daemons were cut off from the monitors, killed and retired, keys were
revoked, and tenant limits changed.

Each process also closed its context at random times with requests outstanding, moved its loops between threads, and used handles after the close. Each release callback freed its buffer.

Nine runs of 40 to 120 s at a light load found nothing besides bug 550, and one under ThreadSanitizer found no race in the library. With clients that sent without pause, the first run found bug 552.
After its fix, a release build applied 886,000 requests under the same seed's faults without a late write or a lost callback, and a later one under AddressSanitizer was clean too.

## Verdicts

Eight idle daemons stayed `up` through 150 s of faults of the monitors, cuts between daemons and monitors, and stops of the detector's thread alone for up to 12 s.
A daemon that was paused for 8 s, and returned while that thread was stopped, was not marked down afterward.

## Restarts

A daemon with 150 peers was killed and restarted beside a busy process on its core. The last peer's message arrived after 3.4 to 4.7 s. That was so whether or not the daemon dialed,
and with a round trip of 200 ms or with 3% loss. Its first start, which is not paced and had no busy process beside it, took 1 s.

## Suspected by reading, and sound

| Suspicion | Why it holds |
| --- | --- |
| A restarted daemon serves a fenced client before its first map | It accepts no session until its boot is in its map |
| A C watch drops half of a transaction | A watch's buffer only ever gets whole writes |
| A background verdict names a daemon that has been removed | A removed daemon keeps its row |
| A backlogged link misses a reset or a timeout | Its backlog turn is always queued, and takes those first |
| Pacing delays a handshake without end | Every start time is capped by the end of its 5 s |
| A monitor of 0.4.0 stores a new field of the map differently | It stores each record's bytes as they came |
| A snapshot of the store mixes its write buffer with a later state of RocksDB | It is taken again if a generation was sealed or released meanwhile |
| A sender of 0.4.0 refuses the lower position after a revocation has dropped queued messages | It accepts any position from its last confirmed message on |
