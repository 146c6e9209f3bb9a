# A sync that always finishes

Three reports had one shape: the sync started again without end. With 16 MiB values, a window of 16 chunks was 256 MiB and
overflowed the send backlog. At 1.5 Mbit/s, one 1 MiB chunk outlasted the 5 s timeout. And after a 6 s pause of the
requester, or an election, the log behind the snapshot had been trimmed.

| Option | Outcome |
| --- | --- |
| A byte window over whole records | Rejected by reasoning: one record still takes 90 s at 1.5 Mbit/s with no sign of progress |
| One byte stream, cut into 128 KiB chunks anywhere | Kept. 320 MiB of 16 MiB values at 1 Gbit/s: 3 s. 4 MiB at 1.5 Mbit/s: 36 s. One transfer each. |
| Resume from the last whole key after a timeout | Rejected by reasoning: on a slow link each false timeout discards the partial record |
| The provider keeps unacknowledged chunks, and repeats them after a session reset | Kept. They share their payload with the send queue. |
| Resume from another provider | Not possible: its snapshot has another index, and conditional writes cannot be replayed onto a mixed store. A silent provider therefore gets as long as the copy has taken. |
| A longer expiry for the core's own retention request | Rejected: a lagging voter sends none. The announcement now says that its sender is catching up, and every peer retains. |

The simulator had a chunk size of 1, meaning one record. It then meant one byte, and 10 of 132 seeds made no progress in
time. Its smallest chunk is now 48 bytes.

A store of 15.5 GiB (262,144 values of 1 KiB, 221,184 of 64 KiB, 112 of 16 MiB) synced in one transfer under 1,000 writes/s
and two 8 s pauses of the requester. The requester peaked at 233 MiB resident and the provider at 426 MiB, from 394 MiB
before the sync. Loading the 16 MiB values had taken it to 573 MiB. Two copies of 32 GiB did not fit the disk.
