# Bug 522: each reconnect lifted an overloaded session's limit

**Symptom.** One daemon was offered about four times what it could carry, with an application that also aborts a connection four times a second. Its admitted writes had a p99 of 1 to 5 s, long after the start.

**Wrong guesses.** A trace showed 592 outstanding messages under a limit of 42. A learned base delay, the guaranteed share, the submission queue and the load daemon's own queue were each suspected first.

**Cause.** Nothing was refused during a replay, because the backlog of an outage is no overload. An overloaded sender replays slowly, and its backlog grew at the full offered rate meanwhile.

**Fix.** A limit that has outlasted the outage applies to the replay. A long outage still ends it, as any stall does.

With 48 daemons on two cores of a busy machine, the p99 was 990 to 2,146 ms in five runs before, and 688 to 973 ms in five runs after. Only two runs of each were alternated: 1,174 and 990 against 973 and 956.
`overload-4.toml` at twice its rate then had an admitted p99 of 805 ms in two runs on four cores.

**Test.** `OverloadedLinkTest.LimitAppliesToTheReplayAfterAShortOutage`: the backlog reached 4.3 MB before, and 0.5 MB after.
