# The duration of `make test`

The target is 15 minutes on 32 cores, from a clean clone with an empty compiler cache.

## Measurement

One run of `.ci/run` at f82950f, in a minimal Debian 12 root with only `make`, `git`, `sudo` and a copy of ruff. It ran at idle
priority on a 32-core machine that other work shared, at load averages of 17 to 86, so its wall times are upper bounds.

| Step | Wall s | CPU s |
| --- | --- | --- |
| Installing packages | 85 | |
| `release` build | 249 | 2,821 |
| `release` tests | 87 | 820 |
| `lint` | 479 | 7,830 |
| `tsan` build | 93 | 1,141 |
| `tsan` tests | 78 | 1,221 |
| `asan` build | 163 | 2,118 |
| `asan` tests | 75 | 975 |
| `fuzz` build | 78 | 769 |
| `fuzz` tests | 21 | 121 |

That run took 23.5 minutes. Every step passed, except the link check on a page that did not exist yet.

A second run, at 80f31cc on the idle machine with the packages installed and an empty compiler cache, passed in 16 min 10 s:
440 s of builds, 273 s of `lint` and 249 s of tests. The builds used 43% of the cores. Running the four together takes 279 s,
which gives 13.5 minutes; that total is a sum, not one run. On 2 cores, the CPU time alone is about 2.5 hours.

## Options

| Option | Result | Decision |
| --- | --- | --- |
| The static analyzer's shallow mode under `tests/` | clang-tidy fell from 9,526 to 6,154 CPU s. One test file took 8 s instead of over 48 s | Adopted. Product code keeps the deep mode |
| The analyzer without inlining of the standard library | 24 s for that file | Rejected |
| Sanitizer presets build only the directories that they run | Not measured by itself | Adopted |
| A precompiled header for clang | 8% to 44% less on four files; the least on one that includes CLI11, which takes 25 s | Rejected: ccache would need relaxed checks |
| Compiling while tests run | Not tried | Tests with timeouts would compete for cores |

The next cuts are the shallow mode under `tools/` and `benchmarks/`, and fewer files that include CLI11.

## Failures of the first full runs

| Stage | Failure | Cause |
| --- | --- | --- |
| `release` | A new session replaced its first connection | A duplicate dial |
| `tsan` | `listen on 127.0.0.1:0: Address already in use` | The cut tests exhausted that address's ephemeral ports. Each process has its own address now |
| `tsan`, `asan` | Rings of handlers stalled | The [handler deadlock](handler-deadlock.md) |
| `tsan` | A lock-order inversion in the load daemon | A wait's private mutex was held across the application lock |
| `tsan` | The flipped-bit test saw no leader | The monitor found the damage and exited first, which is correct |
| `asan` | A `memory` violation with small queues | The sanitizer's quarantine of 256 MiB counts as resident |
| `asan` | An invalid vptr at the descriptor limit | The sanitizer's check needs a free descriptor. That test is skipped under `asan` |
| All three | A restarted machine found its data directories locked | The killed command's daemons had not yet exited |

## Release 0.5.0

The target is now 20 minutes. Release 0.4.0 took 28 in CI, and 20 on the development machine.

| Option | Result | Decision |
| --- | --- | --- |
| clang-tidy 22, which skips the declarations of system headers | 85 CPU s instead of 183 on five files | Adopted. It no longer enables the static analyzer by default: a first comparison missed that, and showed 23 s |
| Its new checks | Three are off. `throwing-static-initialization` reports the commands' registrations, `redundant-typename` an `auto` parameter, and `random-generator-seed` the tests' seeds | The others are on |
| The linters at idle priority beside the `release` tests | Those tests took 464 s, of which two ran alone for 231 s. Not measured by itself | Adopted |
| Shards of long pytest files | `test_redeployment` took 187 s, and was stopped after over 500 s under `tsan` | Adopted. That file also omits the sanitizer's sleep at each exit |
| A precompiled header of the standard library and GoogleTest | 24 to 40% less compile time on 16 files, with either compiler | Not adopted yet: ccache needs relaxed checks |

The analyzer of version 22 reports `*std::exchange(optional, std::nullopt)` as uninitialized, even after a check. `.value()` avoids that.

The next cuts are the precompiled header, and the 182 s for which `test_known_issue_cpu_shortage` runs alone.

**The target is missed.** With all adopted options, 3e10d6d took 1,951 s from an empty compiler cache: builds 623 s, `release` 538 s, the rest of `lint` 29 s, `tsan` 394 s,
`asan` 331 s and `fuzz` 22 s. The linters now cost little wall time, so the builds and the three test runs are what remains to cut.

## Less compiling, and no idle cores

The run before these changes took 1,750 s: builds 599 s (16,517 CPU s), and tests 511 s in `release`, 323 s in `tsan` and 284 s in `asan`. The tests used a third of the cores.

CPU seconds of one compilation:

| File | g++ before | Precompiled header | And `-O1` | And `-Og` | And `-O0` | `asan` before | Precompiled header | And `-O0` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `session/handshake.cc` | 1.4 | 0.8 | | | | 1.7 | 0.7 | |
| `cluster/agent.cc` | 5.3 | 4.2 | | | | 6.6 | 5.0 | |
| `messenger/process_test.cc` | 7.1 | 5.8 | 4.6 | 3.8 | 4.2 | 9.5 | 7.1 | 3.1 |
| `client/request_router_test.cc` | 16.2 | 14.5 | 11.3 | 9.5 | 10.2 | 21.9 | 18.4 | 8.6 |
| `operations/history_test.cc` | 19.9 | 19.0 | 14.5 | 11.8 | 12.1 | 25.8 | 23.0 | 10.6 |

| Option | Result | Decision |
| --- | --- | --- |
| Precompiled headers | A constant 1 to 3 s for each file, so far less than the expected 24 to 40% on large ones | Adopted |
| ccache with them | A second build directory had 28 hits of 28 with g++. With clang it had none until CMake's `-Xclang -include PATH` was removed, and then 19 of 19 | ccache hashes a checksum of the header's inputs |
| `-Og` for unit and integration tests | See above. For clang it equals the present `-O1` | Adopted |
| `-O0` for those tests under sanitizers | See above. The run time was not measured | Not adopted: slower test loops come closer to their timeouts |
| Removing a heavy include | In `-ftime-trace` of 46 files, the costliest template, `basic_json`, took 2% | Nothing to remove |
| Unity builds | Not tried | Names in anonymous namespaces would have to be unique in a target |
| The later builds at idle priority beside the tests | The two serial tests had left 31 cores to the linters for 231 s. Not measured by itself | Adopted. The longer one runs first, so that few other tests overlap a build |
| 52 CTest slots on 32 cores | With 32 tests at once on 16 cores, beside builds, no test of `tsan` or `asan` failed. Three of `tsan` were stopped unfinished after 131 to 145 s | Adopted. 2 cores keep 2 slots |

### Intermittent failures

| Test | Cause | Found by |
| --- | --- | --- |
| Three of `seqlink bench` | Its daemons run at nice 15, so other tests starved them. Each test now has its own session, and so its own autogroup. All 21 runs then passed beside 6 busy loops | 10 tests at once on one core: 5 failures |
| The partition between two zones | Also a [bug in the replay](bug-365-replay-on-a-busy-core.md) | The same |
| A backup whose monitor is killed | The monitor logs the transfer before the command has a chunk | The same: 1 failure |
| Three that choose a port | They released it on 127.0.0.1 before the monitor bound it | Reading |
| A sender's confirmation stall | It counted 500 ms from the first send, and needed them from the second | Reading |

## Filling the idle cores

A cold run took 1,208 s: builds 11,178 CPU s, `lint` 9,293 and tests 7,700. That is 73% of 32 cores, because each background step ended with idle cores before the next began.

| Option | Result | Decision |
| --- | --- | --- |
| The linters beside the later builds | Not measured by itself | Adopted |
| Huge pages for `malloc`, by `GLIBC_TUNABLES` | One file, two runs each: clang-tidy 28.5 to 25.3 CPU s, clang 22.9 to 21.0, g++ unchanged | Adopted |
| `-O0` for the tests' own code under sanitizers | With huge pages, the `asan` build fell from 3,898 to 2,744 CPU s and `tsan` from 2,012 to 1,696. The tests took 2,248 instead of 2,246, and 2,526 instead of 2,551 | Adopted |
| Calls of CLI11 behind functions of one file | For one command, with every `add_` call replaced: g++ 16.4 to 14.4 s, `asan` 23.4 to 14.9, clang-tidy 41 to 29 | Not adopted: it needs an edit of every command |
| A precompiled header for clang-tidy | Parsing takes 4 to 7 s of each file | Not adopted: only clang-tidy reports a missing `#include` |

With the adopted options and this release's features, 0a722d21 passed in 964 s from a fresh clone and an empty compiler cache, on the idle machine: builds 10,162 CPU s and `lint` 8,112.

## The command's files

The next run, of ea9e486b, took 1,127 s. The cores are busy until the last minute, so only less CPU time helps.

| Option | Result | Decision |
| --- | --- | --- |
| A precompiled header with CLI11 for the `seqlink` command, and `-O0` for it under sanitizers | Two of its 35 files: `asan` 50 to 16 CPU s, `tsan` 32 to 12, g++ 36 to 31 | Adopted |
| mimalloc for clang-tidy | One file, two runs each: 24.2 CPU s, and 24.4 with glibc's huge pages | Rejected |
| A smaller budget for the static analyzer, which takes three quarters of clang-tidy's time on a library's file | Not tried | It would check less |

With that, 6b4bab09 passed from a fresh clone and an empty compiler cache in 1,677 s, but beside other work, at load averages of 130 to 420. It used 29,800 CPU s: builds 11,120, `lint` 10,240
and tests 8,440. So **that run does not show that the 20 minutes hold.**
