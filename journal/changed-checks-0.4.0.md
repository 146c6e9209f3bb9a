# Checks that changed between 0.3.0 and 0.4.0

A reviewer, a model, who wrote none of these changes, compared the checks below with those of release 0.3.0. The verdicts come from reading, unless
they name a run. The tests of storage, boot and Python are not covered here.

## Weaker

| Check | What it now accepts | Verdict |
| --- | --- | --- |
| Session simulator, `check_reset_cause`, `session_timeout` | A timeout despite connections, if a channel had no confirmation for that long, and the peer lacks written data, or lacks a message while no `PONG` came | [Bug 58](bug-058-only-handshakes-pass.md) justifies it. It was wider than the product. The fixer of connections, a model, has since replaced it: the peer lacks a message, its `RESUME` frames have shown no new byte for that time and two handshakes before, and data was written since or no `PONG` came. A confirmation no longer counts as progress |
| The same, `peer_retired` | The reset of a session that has not opened | [Bug 83](bug-083-retirement-keeps-unconnected-session.md) justifies it. It accepted any retirement during the session's life. Tightened to the step that learns of it. Since then it also requires that the retired incarnation, or an earlier one, was known |
| `check_idle_state` | Inbox bytes of a dead or reset client's partial message, also borrowed ones | [Bug 57](bug-057-flapping-link.md) justifies it. The total must match exactly. The expected bytes come from the product's account, so an overcharge of that one channel passes |
| `CallWorkload::handle_failure` | `outcome_unknown` for a forwarded call that was sent, if a sender waited for the inbox while the target was stuck | [Bug 65](bug-065-paused-replica-fills-inbox.md) justifies it. Wider than the product: the condition may have held at any earlier time of the call. The wait and the silence are read from the product, so an error in either passes |
| Monitor simulator, `false_conflict` | The stop of a log with uncommitted data that is more recent than the parent of a later history | [Bug 10](bug-010-returning-monitor-discards-lost-write.md) justifies it. Wider than the product: data counts from the commit index, even if the fork keeps it, and the exemptions for a connected leader and an abandoned history are not checked. A needless stop then passes; the checks for lost entries are unchanged |
| Mutation `deposed_leader_answers_watch` | It deleted a guard that now covers every read, so it no longer isolated watches | The wider guard is intended, the wider mutation is not. Tightened: it removes the guard only for watches, and `WatchScenarioTest.LeaderDeposedDuringTheReadRejectsTheWatch` then fails. It now names that test's program, because the `node` seeds detected neither form, in 240 s and 100 s on a loaded machine |
| Cluster simulator, `check_address` | An answer from a neighbor's client address no longer makes a daemon an observer | [Bug 37](bug-037-client-network-for-each-rack.md) justifies it. The new `check_address_without_sessions` covers the hosts that have a route |

The session simulator's 20,000 default seeds, its regression seeds and `BadPathTest` pass with both tightened checks.

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `BlockedForwardTest` | Identical to 0.3.0. One expected failure was added beside it |
| `DeliveryStallLastsUntilTheConfirmationAlsoOnAPausedChannel` | The opposite assertion, as [bug 35](bug-035-paused-channel-hides-stall.md) requires |
| `Checker::record_send` | As strict on order. A send may release earlier deferred messages first, but its sequence must follow all of them |
| Session simulator, dial delays | Stricter: at most 2 s, and 1 s with a waiting message, where both could reach 4 s |
| `check_watermarks` | Stricter: an excess must begin beside a stuck peer, where one stall excused the rest of the run. The bound is the same |
| `World::check_retirement` | Stricter: a fault of the monitors is no excuse before `isolated_leader_timeout` while they reach no daemon |
| `World::check_detection` | Stricter overall: the bound of 70 s needs injected starvation of that daemon or of two others, where any report of overload sufficed. It is looser only if a starved process never reported, or was replaced. After a fault of the monitors, starvation of any age counts |

The fault matrix is now 40% of the cluster simulator's network faults, down from 50%, because two kinds were added.
