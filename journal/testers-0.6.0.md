# The testers of 0.6.0

The testers were models that had not written the code under test.

## Take-overs, call groups, the drain and full disks

| Find | Kind | State |
| --- | --- | --- |
| [980](bug-980-take-over-of-a-daemon-fences-nothing.md): a daemon that holds a lock is never fenced | Wrong answer | The call now refuses a daemon |
| [981](bug-981-failed-hand-over-keeps-an-unfenced-lock.md): a hand-over with an unknown outcome leaves a held lock without a writer | Wrong answer | Fixed |
| [982](bug-982-full-store-refuses-a-take-over.md): a full store refuses the take-over after a hand-over | Outage | Known issue |

[The design](take-over.md) already says that a forward of a 0.5.1 primary has no origin. It now has a row among the known issues, but nobody has reproduced it.

### What held

The programs of the first three rows were temporary, and are not in the repository.

| Part | Method | Result |
| --- | --- | --- |
| Call groups | A primary with three dispatch threads forwards 2,000 writes to 3 of 5 replicas, with random quorums, spares, timeouts, cancellations, pauses, verdicts, aborted connections and closed sessions | 102 runs, and 6 each under TSan and ASan. A run has about 6,300 calls, of which about 600 are never sent. Each call had one report. No call that was never sent arrived, or was reported after its channel had continued. Targets' calls kept their order, and the source resumed |
| The drain | A client and a daemon ignore the map, and send calls and plain messages to a worker. The daemon shuts down from one thread, from two, or also from a handler | 160 shutdowns. The longest took 219 ms of its 400 ms. The worker had handled all 163,237 confirmed plain messages and all 322,291 answered calls, and none of the 5,862 refused calls |
| The incarnation file | 82 starts on a mixture of the old and the new line, a truncated line, zeros, or trailing bytes | Each started and rewrote the file. With a complete number an hour ahead of the clock, the new one exceeded the old one. No power was cut |
| Forwards' origins | Read only | Early data follows only an established connection of the same session, so a replay keeps its origin. Removals and whole blocklists reach `FenceHistory`. An expiry cannot undo an extension |
| Two successful callers | Read only | Step 4 depends on each lock's version, and a delayed fence on the caller's leases |
| The refusal of growth | Read only | Only the leader refuses, before it appends. A refusal after an undecided attempt becomes `outcome_unknown` |

### Untried leads

- A C program cannot copy an origin. A forward that it sends again from a reset notice, or with `seqlink_start_call` on a worker, is not fenced.
- A take-over skips its caller's own ID. So it does not fence another thread of that process, whose writes under a lost lock are unanswered.
- Nothing checks that the `MonitorClient` of a take-over has the certificate and the `client_index` of the messenger that writes.
- A forward that is sent in the callback of another replica's reply has no origin, unless it goes through the client's `DeferredConfirmation`.
- The drain's barrier waits on the highest channel. At a peer that reaches no monitor, it may hold back that channel's replies until the session ends.
- A draining daemon's rejection gives the cause `failed`, so its spare needs budget.
- Take-overs across a forced recovery, and with real daemons of 0.5.1 in a chain of forwards.
- A truncated incarnation file can parse as a smaller number, without a warning. The wall clock then decides, as for any damaged file.
