# Record encryption

## Problem

Encryption is on by default, and the CPU target is 1.2 times that of unencrypted TCP. `SSL_write` and `SSL_read` cost
3.2 us for each message with hot caches, and an idle `SSL` object holds 14 to 51 KB, or 3 to 10 MB for 200 sessions.

## Options

| Option | Result |
| --- | --- |
| TLS records from `SSL_write` | Not built, for the costs above. It also limits a record to 16 KiB, and has no unencrypted mode |
| Own records, keys from the TLS exporter, OpenSSL's EVP interface | The baseline. The `SSL` object is freed after the handshake |
| The same records with IPsec-MB | Chosen on x86-64. It uses VAES, which OpenSSL 3.0 does not, and looks up no parameters for each call |

Both libraries produce the same bytes, so other architectures keep OpenSSL and interoperate.

## Gain of IPsec-MB by itself

`seqlink-stream-benchmark`, one run each, on a machine with a load average of 13 to 15:

| Case | OpenSSL | IPsec-MB |
| --- | ---: | ---: |
| 4 KiB, one session, messages/s | 108,000 | 111,000 |
| 64 KiB, one session, messages/s | 18,500 | 32,000 |
| 4 KiB, 16 threads to 16 peers, messages/s | 254,000 | 320,000 |
| 4 MiB, one session, GB/s | 1.48 | 1.13 |
| 4 MiB to 4 peers, GB/s | 1.13 | 2.14 |
| 4 MiB, 4 dispatch threads, GB/s | 3.82 | 5.12 |

The loss with one session of 4 MiB messages was not explained; runs on that machine differed by as much. On an idle
machine `mesh` went from 74.5 to 70.2 us for each message, in a comparison whose other changes do not act at that load.
The record layer's unit test went from 2,908 to 448 ms. The library adds about 2 MiB of shared resident pages.

## Choosing at run time (0.2.0)

Both ciphers are now built, and a test compares them. IPsec-MB is reached only through its manager, whose self-test makes about 3 MiB
of shared code resident. It is used only if `__builtin_cpu_supports` reports AES-NI and AVX2, which includes the kernel's support.
