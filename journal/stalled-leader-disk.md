# A leader whose disk stalls resigns at once

**Problem** ([bug 925](bug-925-stalled-leader-disk.md)). A frozen file system on the leader, as for a snapshot, stopped all reads and writes for over 6 s.
The old rule needed a stall of 3 s, and then four probe intervals.

## Options

| Option | Verdict |
| --- | --- |
| Shorter timeouts in the old rule | Rejected on paper. It compares estimates that peers send once a second |
| Resign when the log write is 200 ms behind the followers' commit | A prototype reached 270 ms when frozen, and 47 to 66 ms when the device hung. But every slow `fdatasync` would cause an election, although the leader applies ahead of its log and no client waits |
| **The same, but only while the leader also applies nothing** | Chosen. A hung device costs up to 290 ms instead of 66, and a slow one costs no election |

The followers' commit is the evidence that a successor can work, so disks that all stall together keep their leader.
If the disk stops between an entry's log write and its apply, no such commit exists. The leader then appends an empty entry to get one.

The timeout is a third of `election_timeout`, or four times the disk's recent longest write. It is the whole `election_timeout` while the process itself has been late.
Twice the recent write was the first guess. With all five disks between 100 and 800 ms, it caused an election within a simulated minute.

## Measurements

Five monitors and their load shared four cores, beside builds. The figure is the longest gap between confirmed writes. Old and new alternated.

| Fault | Release 0.5.1, ms | Now, ms | Elections, both |
| --- | ---: | ---: | ---: |
| The leader's file system is frozen; three runs | 6,389 to 6,822 | 270 to 289 | 1 |
| Its device hangs, under 200 writes a second; three runs | 524 to 537 | 272 to 288 | 1 |
| The same under 9,000 writes a second; one run | 519 | 87 | 1 |
| Its `fdatasync` takes 200 ms; one run | 49 | 57 | 1, after 4 s, by the old rule |
| Every monitor's takes 200 ms, or 400 ms, under full load; one run each | 412, 444 | 394, 455 | 0 |

A store that hangs while the log still works is left to the old rule, and so takes 6 s. Both are in one directory, so a fault of the disk stops both.
