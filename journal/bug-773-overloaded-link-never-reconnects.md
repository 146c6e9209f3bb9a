# An overloaded link lost its connections, and did not reconnect

**Open again.** The fix below [was undone](bug-794-longer-path-throttles-a-busy-session.md), and its tests are expected failures in `OverloadedLinkKnownIssueTest`.

**Found by** runs on 200 machines ([fleet.md](fleet.md)).

**Symptom.** A machine at its packet rate limit had not reconnected 55 s after a partition, and was marked down falsely. In the simulator, sessions on a link with 1.5 times its capacity as load reconnected without a fault.

**Cause.** Only a replay was limited, and its minimum rate had no feedback. The link's queue grew until handshakes timed out.

**Fix.** Every connection on a congested path is limited, and sends one packet in each round trip while its window is small. That is only a part: [bug 781](bug-781-link-full-of-dials.md) remains. [congested-paths.md](congested-paths.md) has the options and the costs.

**Test.** `OverloadedLinkTest`, of which `EverySessionStaysConnected` and `SessionsReconnectWithin10Seconds` were expected failures. `workloads/overloaded-link.toml` shows it with real processes.
