# Why two programs gave different ratios to bare TCP

## Problem

For one daemon's replicated writes, release 0.5.0's manual gave 0.99 of encrypted bare TCP on one core, and 0.50 on four. An independent probe measured 0.76 and 0.39. One of them might flatter.

## Method

Separate trials could not decide it. On an idle 32-core virtual machine, three trials of one case ranged from 31,000 to 49,000 writes a second, and the ratios of adjacent trials from 0.76 to 1.36.

So all cases ran at once on the same cores for 18 s, and all but one were stopped, in turns of 80 ms. Each then sees the same state of the host. A case's rate is multiplied by the number of cases.
Its share of the time varies by up to 5%. Both programs used the same build of the library, 200 peers, 4 KiB and a window of 256 for each thread.

## One difference at a time

The programs differ in the reference's use of the cipher, in the number of cores for the peers, and in a checksum of each payload. Cells are thousands of writes a second, for seqlink and bare TCP, and their ratio.
The machine is an EPYC guest with 32 idle cores.

| Case | 1 core | 4 cores | 4 cores, again |
| --- | --- | --- | --- |
| The benchmark as it was | 43.7, 45.7: 0.96 | 168, 289: 0.58 | 174, 332: 0.53 |
| Its reference decrypts in place, with one call for a message | 43.7, 47.5: 0.92 | 168, 319: 0.53 | 174, 370: 0.47 |
| And the peers have 6 cores, not 12 | 52.1, 52.3: 1.00 | 211, 339: 0.62 | 193, 351: 0.55 |
| And no checksum is verified | 52.4, 53.1: 0.99 | 215, 343: 0.63 | 212, 348: 0.61 |
| **The probe** | 53.3, 53.5: 1.00 | 216, 362: 0.60 | 202, 360: 0.56 |
| The second row, with a reference that batches as seqlink does | 43.7, 58.4: 0.75 | 168, 335: 0.50 | 174, 380: 0.46 |

With the same settings at the same time, the programs agree within 0.05. On another EPYC guest, beside other work and with 4 cores for the peers, two runs on one core gave 0.81 and 0.89 for the benchmark, and 0.73 and 0.82 for the probe.
The probe's ratio was 0.07 lower there, for a reason that was not found.

## Causes

1. **The host decides most of it.** The same probe gave 0.73, 0.82 and 1.00 on one core within 20 minutes. seqlink makes 0.9 sends for a write where the reference makes 1.4, and spends 5 to 7 us more in user space.
   So the ratio rises with the cost of a system call: the reference's kernel time was 11.3, 13.7 and 14.8 us in those runs. The manual's 0.99 was the top of that range, from three short trials. The probe's 0.76 is near the bottom.
2. **The reference was slower than it had to be.** It used three cipher calls for a message, and decrypted into a second buffer. The correction saves 1 to 6% of its CPU time on the idle machine, and nothing measurable on the other.
3. **The reference does not batch.** That was known, and only a footnote. With seqlink's flush policy, bare TCP is 23 to 37% faster on one core, and under 10% on four. On one core, seqlink then reaches 0.65 to 0.75.

The 0.39 on four cores was not reproduced. Runs beside other work are [known to halve that ratio](datapath-tuning.md#the-limit), because one descheduled core delays all of seqlink's writes, but the conditions of that run are unknown.

## Decision

The benchmark's reference now has the faster cipher calls, and the table also reports the batching reference. The manual should give ranges over hosts, and not one median:
0.7 to 1.0 on one core and 0.5 to 0.6 on four, or 0.65 to 0.75 and 0.5 against a reference that batches.
