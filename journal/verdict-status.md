# The state of the known verdict bugs

These are the K and J rows of the inventory of 0.5.0 that concern verdicts. *Checked* means that a test gives the product the two runs, or that a second model reviewed the argument.

| Row | Bug | State | Reason, or what is left |
| --- | --- | --- | --- |
| K6 | [A firewall hides an address](bug-779-firewall-hides-an-address.md) | Fixed in part. A fix is left to try | A port beside open ones is found. For a whole address, clients would have to report their failed dials |
| K8 | [A link carries a part of its load](bug-722-refused-load-hides-slow-link.md) | Fixed up to 1.6 MB/s. A fix is left to try | A bulk sender that retries gives the same counts. Telling a retried message from a new one would help senders that drop refused work. Not attempted |
| K9 | Seeds 8007542 and 8008354 | Fixed | [723](bug-723-wait-for-a-dial-is-forgotten.md) in the product, and [724](bug-724-two-errors-of-the-cluster-checker.md) in the checker |
| K10 | A delay spike causes flags | No fix for the first spike. A fix is left to try for the later ones | Until its packets arrive, a delayed host equals one without power (`FirstLongDelayOfAHostFlagsNobody`). A host whose flags keep ending within a second could get a longer timeout. Not attempted: that also delays the failover from a host that keeps pausing, and only a fleet can weigh the two |
| K27 | [One caller fails over slowly](bug-721-one-caller-fails-over-slowly.md) | Fixed for calls. A fix is left to try | One-way messages still take up to 1 s. By the code, their Pings are limited to one a second plus one in 200 waits. A higher limit adds packets to all one-way traffic. Not attempted |
| K31 | [A gap after 45% loss](failover-baseline.md#delivery-gaps-after-heavy-loss) | A fix is left to try | Not diagnosed, and ten later runs had none. Replace a connection that is in TCP's backoff |
| K37 | [An election beside a slow disk](bug-283-split-vote-beside-a-slow-disk.md) | Fixed | |
| K40 | [The only daemon's crash](bug-725-crash-of-only-daemon.md) | Fixed | |
| J6 | [An older boot under a leader whose clock is ahead](bug-030-unseen-boot.md) | No fix possible, checked by a review | With arbitrary clocks and a reboot of all monitors, two runs give them the same disks and messages |
| J10 | [A hung worker without a handle](bug-738-pause-without-a-handle-hides-a-hung-worker.md) | No fix possible, checked by a review | A healthy and a hung program make the same calls. `acquire_pause` gives the missing signal |
| J11 | [A stuck request behind a backlog](bug-199-backlog-shows-as-stall.md) | No fix possible, checked by [a review](limits-0.5.0.md) | A queued request gives the same dispatches and confirmations |
| J12 | Unexplained false flags | A diagnosis is left to try | [One of three `zone-loss` runs](figures-0.5.1.md) still had one. [Bug 820](bug-820-cut-daemon-without-monitor-is-flagged.md) may be its cause. The `is_slow` of an idle replica was not reproduced |
| J17 | [Unauthenticated roles and retry delays](handshake-admission.md) | A partial fix is left to try | Limit the handshake slots of each source address. Not attempted |
| J36 | [A dial is postponed without a limit](bug-720-postponed-dial-has-no-limit.md) | Fixed | |
| J37 | [A lagging monitor relays verdicts late](bug-736-lagging-monitor-relays-verdicts-late.md) | Fixed if the process knows the epoch. A fix is left to try | The follower could name the leader's epoch to the processes that await a verdict. Not attempted |
| J39 | [A crash behind a waiting proxy](bug-086-late-crash-detection.md) | No fix possible, checked by [a review](limits-0.5.0.md) | A running daemon whose connections were reset gives the same evidence |

These later bugs also have a fix left to try:

| Bug | What is left |
| --- | --- |
| [673](bug-673-one-way-messages-distort-slowness.md), for plain requests | Time an answer from the latest send, while answers follow sends closely and the backlog keeps growing |
| [739](bug-739-blocked-application-loop-stops-keepalives.md) | A standby thread for an application's loop |
| [820](bug-820-cut-daemon-without-monitor-is-flagged.md), for a cut without a common label | Indirect probes before every flag, which would miss the bound of 150 ms |
| [820](bug-820-cut-daemon-without-monitor-is-flagged.md#what-is-left), 3 of 11,200 zone cuts with monitors | Collect withheld evidence again, and probe the rest of a rack |
| [822](bug-822-mtu-fault-with-one-good-path.md) | A flag for sessions that have ever carried large messages. One attempt failed |

Bugs [833](bug-833-zone-and-hosts-both-blamed.md) and [850](bug-850-stall-ends-and-returns.md) are fixed. The topology sweep [passed 100,000 seeds](stable-verdicts.md#the-sweeps-of-100000-seeds) before the fixes of bugs 895 and 896, and fails one of 100,000 others after them ([906](bug-906-cut-makes-a-majority-unavailable.md)). `seqlink status` [does not check the links between followers](status-and-follower-links.md), and does not promise to.
