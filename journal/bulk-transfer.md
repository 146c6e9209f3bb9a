# Large messages at the speed of encrypted TCP

## Problem

On one core, release 0.4.0 received 4 MiB messages at 0.55 to 0.62 of bare TCP with the same cipher, and sent them at 0.83. `memmove` took 29% of the
receiver and 23% of the sender.

All figures are from `seqlink-datapath-benchmark trial --bytes 4194304 --window 8 --check 0` with 200 peers, on an Intel Xeon virtual machine that other
work shared. They are medians of alternating runs. Repeats of the receiving cases differ by up to 40%, and of the sending cases by up to 24%.

## Attempts

GB/s, medians of 5:

| Receiving | | Sending | |
| --- | ---: | --- | ---: |
| Bare TCP with BBR; with CUBIC | 4.47; 5.21 | Bare TCP with BBR; with CUBIC | 2.77; 2.79 |
| 0.4.0, which reads 2 records | 2.77 | 0.4.0, which sends 2 records | 2.33 |
| Read 4 records | 3.25 | Send 4 records | 2.38 |
| Read 8 records | 3.61 | Send 8 records | 2.37 |
| Decrypt into the payload | 3.42 | The same with 1 MiB of `TCP_NOTSENT_LOWAT` | 2.36 |
| Both | 4.43 | Encrypt from the payload | 2.55 |

- **Removing the copies was expected to fail.** On an AMD EPYC it had gained nothing (0.97 and 1.03). On this Xeon it gains 23% and 9%, probably because the
  cipher's work then overlaps the waits for memory.
- **Longer sends gain nothing,** and would put more bytes in front of a `PING`. They stay as they were.
- **Longer reads delay small messages.** The median of a small call to another peer was 375 us with reads of 2 records, 554 with 4 and 835 with 8.
- Ending each read at a record boundary saves copying a partial record out and back. It gained 0 to 3%, which is within the noise.
- Huge pages for payloads were not tried: a page fault could then wait for compaction on a dispatch thread.

## Decision

- The cipher reads a fragment of 16 KiB or more from its payload (`wire::OmittedFragment`).
- The receiver decrypts into the payload (`wire::FragmentPlacement`). The prototype parsed the frame's header before the record was authenticated. The
  final code predicts the frame from the session's state, and checks afterward. A wrong prediction costs one more copy, from the cache.
- A thread reads 8 records only while it gets no small messages (`ReadSizePolicy`). The first small message after such a period can wait 0.15 ms longer.

Medians of 7, before the reads ended at record boundaries:

| | Bare TCP | 0.4.0 | Now |
| --- | ---: | ---: | ---: |
| Receiving, GB/s | 4.83 | 2.65 | 3.91 |
| Beside 1,000 small calls a second: GB/s; their p50 and p99 in us | | 2.61; 359; 4,624 | 3.10; 322; 3,973 |
| Sending, GB/s | 2.79 | 2.30 | 2.49 |
| Beside those calls | | 2.19; 1,635; 3,341 | 2.40; 1,467; 3,131 |

The receiving ratio depends on the machine's other load. It was 0.81 in that set, and 0.97 in one in which bare TCP reached only 2.82 GB/s.
