# Speed of the commands, the pipe and Python

`benchmarks/interfaces/measure_interfaces.py` times each interface on a small and a large input. The machine was shared, at load
averages from 40 to over 700, so differences under about 30% mean nothing unless the runs alternated. Medians of 5 runs, unless
a row says otherwise.

## Creating a large cluster

The worst gap: `cluster init` for 2,400 daemons took 31 s, and `cluster renew` 20 s. Each process costs 8 `fsync` calls. On
tmpfs the same command took 4.3 s, all of it CPU time in OpenSSL, which is the floor without a change to `issue_credentials`.

| Attempt | `init` | CPU, user | Result |
| --- | --- | --- | --- |
| One thread | 25.8 s (one run) | 7 s | |
| 32 threads | 5.0 s (one run) | 44 s | The `fsync` calls overlap, but on tmpfs it took 4.6 s and 66 s of CPU: OpenSSL 3.0 gains nothing from threads here |
| 16 threads, one certificate at a time | 7.8 s | 9 s | Kept: most of the gain, and usable on 2 cores |

The monitors' disks are now initialized or restored concurrently too.

In 0.3.0 this was still the worst gap. A profile put 60% of `issue_credentials` in parsing the authority's certificate and key, so
`create_credentials_issuer` parses them once. On an idle 32-core machine, three alternating runs: 4.8-5.0 s before, 2.2-3.0 s after.
What remains is OpenSSL's encoder and decoder lookup in `X509_set_pubkey` and `PEM_write_bio_PrivateKey`.

## `kv list` and `kv get`

Both built the text and the JSON of the whole result, whichever was printed, and a list held every page.

| Command | Before | After |
| --- | --- | --- |
| `kv list`, 100,000 x 1 KiB | 1,981 ms, 601 MiB | 928 ms, 35 MiB |
| `kv list --json` | 2,546 ms, 641 MiB | 1,324 ms, 34 MiB |
| `kv get`, 16 MiB | 503 ms, 139 MiB | 106 ms, 49 MiB |
| `kv get --json` | 711 ms, 166 MiB | 278 ms, 99 MiB |

At 6 times the listed bytes, a 32 GiB store could not have been listed at all.

## The pipe

2 GiB from tmpfs, three alternating runs of each. Reading the input alone takes 0.75 s.

| Attempt | Seconds | Sender |
| --- | --- | --- |
| `max_message_bytes` of one chunk, which leaves more of the queue to the session | 3.1-4.9 before, 4.0-5.1 after | 14,000 to 10,000 context switches. No gain on loopback; kept for links with a long round trip, which were not measured |
| `mallopt`, so that freed chunks stay in the heap | 3.3-3.4 before, 2.8-2.9 after | 110,000 to 2,200 page faults. Kept. Before the faster cipher, the gain was lost in the noise |

## Python

`Messenger.send_batch` moved a batch to the dispatch thread to combine its socket writes: 429,000 messages/s of 64 B against
149,000 with `send`. Once the messenger coalesced bursts by itself, the two measured 573,000 and 552,000, and it was removed.
Large payloads are copied once into the message and once into `bytes`. Borrowing the Python buffer would need the GIL on a
library thread to release it, which the module rules out.

### Properties

Each access to `page.entries` converted the whole list: 321-349 us for 1,000 entries, and 1.9-2.2 us with a cache in the instance
dictionary. The same held for `notice.unconfirmed`, `member_names`, `labels` and each large `bytes` value.

The first version also cached `payload` on its first access. 1 MiB messages went from 1,123-1,223 to 1,017-1,054 MiB/s in the same
runs, which also held other changes. The likely cause is that a batch then keeps every copy alive, and that also doubles the memory of a
held delivery. A large value is now kept only from its second access. The published figures are from before that change.

## Transactions, leases, locks, map values and fences

`benchmarks/interfaces/measure_features.py` times these through each interface. On a busy machine, C and Python were within the noise of C++ on every input, or up to 5 ms above it.
A command adds about 30 ms. 12 ms of that is CPU time before `main` has parsed its arguments, 40% of it in the dynamic loader.

The first version of the benchmark showed 20 ms for each change of the map, against 1.5 ms for a write. That was no gap: the leader commits one epoch in 10 ms, and the requests followed each other at once.
With a pause between them, a change takes 3 to 4 ms.

The worst gap was `seqlink lock KEY -- true`. It read all of `/proc` to find inherited children, and polled for its program's exit every 10 ms. It now asks `waitid` first, and waits on a pidfd.
The two changes were measured only together, in three alternating series of 15 runs on one core, with 770 processes on the machine:

| | Elapsed | CPU time |
| --- | --- | --- |
| Before | 72 to 93 ms | 47 to 59 ms |
| After | 56 to 67 ms | 32 to 41 ms |

Most of the rest is the start of two processes, the command and its helper.
