# Bugs in the cluster map and the cluster library

Seeds are those of `cluster_simulation_test`.

| Bug | Found by | Fix |
| --- | --- | --- |
| An administrator's mark-down of a daemon that was already down was confirmed with an epoch in which that daemon's own request had marked it up | Seeds 922, 1017, 1125 | The daemon's request waits for the next epoch |
| Dead daemons stayed up: the leader took itself for isolated, because it did not count the down daemons that it heard | Seed 856 | They count |
| A daemon stayed down for good. Suspected cause: its clock stepped back, so its new connections seemed older than its rebind | Seeds 2585, 3036 and 8 more, which all pass with the fix | From 4 s after the rebind, any peer that it hears counts |
| A reporter that had been paused claimed to hear a peer that died before the pause, which delayed detection past 10 s | Seed 6835 | Only a frame since the pause counts |
| Reports did not age while the leader was paused, and marked a recovered daemon down 37 s later | Seed 7907 | Reports age in real time; only silence excludes the pause |
| A late status could mark a recovered daemon down | Reading the trace of seed 849 | Statuses and batches echo the receiver's clock |
| When a partition between the leader and the daemons healed, those that returned last were marked down before any peer had seen the query | Seed 207324 | The leader must have heard most daemons for 5 s |
| In the checker: a correct verdict that committed 11 s late, after an outage of the quorum, counted as a false mark-down | Seed 849 | The checker judges a verdict at the time of its proposal |
| In the checker: a daemon that had not learned of its committed boot, and so answered no peer, counted as healthy | Seeds 80899, 93318, 243593 | That counts as a fault of the daemon |
| The leader took itself for isolated because a change of state erased when it had last heard a daemon | Seed 4890 | The time of the last status survives a change of state |
| `on_marked_down` ran after the `on_map_change` that showed the later mark-up, so the application believed itself down | A partition of 25 machines, with dispatch 1 s behind | `on_map_change` repeats the daemon's entry after a late notice |
| `on_map_change` named an epoch whose entries came only in the next call | The audit | The entries are copied together with their epoch |
| A booting daemon waited 2 s for a monitor that refused its connection | Restarts on the fleet with 2 monitors dead | A failed first dial selects the next monitor |

A seed draws other faults whenever the generator changes. `regression_test.cc` has a script for the seeds that were replayed.
