# The fixes and costs of releases 0.2.0 to 0.4.0

Each statement describes that release, and later ones may have changed it.

## 0.4.0: fixed

- **Monitors' disks.** A restart after a failed `fdatasync` lost the disk at the next reboot. A disk that 0.3.0 damaged so starts if its store holds the
  missing entries. Missing files, corrupt blocks that nothing read, another cluster's files and an earlier copy at another path went unnoticed, and a repeated deployment made a start delete the store. An idle log grew without bound, and garbage collection exceeded its
  documented space. `reinstate` failed after a start without the store, a full disk kept a staging store, and root left files that the service could not open.
  A start now repairs a repeated deployment, and refuses one over a wiped disk. After an interrupted one, it keeps the store for `reinstate`, which also repairs a `CURRENT` without a valid manifest.
  Damage in an earlier log segment quarantined a disk whose store held those entries.
  A list could skip the keys of a damaged table and report success.
  A majority with damaged blocks quarantined itself, `dump` passed a damaged overwritten value, and `seqlink monitor recover` refused a pair with one empty disk.
- **Backups** could exit with 0 and lack applied writes, or replace a complete file by an unfinished one. A restore could lower the incarnations after two later restores or forced recoveries.
- **Retries.** A late copy of a change of the map or of the members applied again. A refused grant let an earlier write apply twice.
  A deposed leader could confirm a change of the map because its own map had the requested state.
- **Access.** A revoked certificate kept its rights through a lagging follower, and that follower's daemons never learned the revocation. Writes and reads
  passed after the removal of their grant. Revoking a certificate after a renewal closed no connection. A renewal lost the record of the replaced certificate, which stayed valid:
  it is now kept, and a removal [revokes each](../docs/operating/renewing-certificates.md#revoking-every-certificate-of-a-process).
- **Elections.** No leader was elected beside a slow disk, or for minutes after a disk stall, and a large value on a slow link caused elections without end. A leader with a hung store could stay for 10 minutes,
  and `following_voters` counted a follower with one.
- **Forced recovery.** The command could take effect after reporting that it had not, counted learners, and ignored added monitors that only configuration files listed. A returning monitor discarded the last copy of a write, or made its followers discard it. The end of a sync could start a second history. One of release 0.2.0 could cancel the recovery, or lead it and reuse versions.
  A list could show the earlier map epoch. Clients missed lost writes, lost map changes and later member lists, a held daemon was retired, and `status` forgot a lost write. Kept writes got new versions, and a daemon that had just booted was retired: both end once every member has followed one leader on this release.
- **Members.** A stale disk from when its monitor was the only voter led permanently beside the quorum, and could stop its former learner. After a deliberate return to such a disk, restart each process without its file `cluster-directory`.
  After a second `init` of most disks, an old disk could bring its log back. A replaced monitor's process ended its replacement. A cluster that was restored on each machine did not start beside an empty disk. A finished sync was
  repeated. One monitor's outdated file replaced the addresses of every client, and one correct address did not always suffice.
- **The monitor client** reported "no quorum" for large reads under a memory limit, on slow links, too early for watches, and permanently with a timeout below 0.3 s.
  Watches could saturate a link with repeated responses, never finish a slow one, or were cancelled by other prefixes. Callbacks ran inside other calls, and retried reads built a backlog that failed later ones.
- **Watches** were cancelled after a clean restart of a leader with a slow disk, which discarded its retained log, and when a monitor that had just been added became the leader, or one that had just synced succeeded a cleanly stopped leader.
- **`seqlink status`** did not say that a monitor of release 0.2.0 needs an upgrade to rejoin after a forced recovery.
- **Boots.** An old, delayed or cut-off process could retire its replacement, or undo its own retirement. Messages that were queued during a boot were returned.
- **Failure detection** missed a partition if the application closed its sessions, a dead port of a daemon without peers, a listener that never answers, and a hung worker
  behind `pause_delivery`, also across closed sessions. It marked healthy daemons down under a shortage of CPU, at a round-trip time of 2 s, on a saturated link and with a client network for each rack, and retired daemons that still delivered.
  Short pauses delayed its verdicts, a crash behind a port proxy or without peers took 8 s to show, and a lost mark-down could be repeated after its cause had ended. A retirement waited for the daemon's disk, and skipped sessions that had not connected.
- **Sessions.** A backlog on a slow link, and a large message on a flapping one, were never delivered. A paced replay never ended on a lossy path or one that had become longer, and a path that passed
  only handshakes gave no notice. `close` and `shutdown` behind a backlog did not reach the peer. Under a shortage of CPU, large messages and the busiest peers starved.
  `channel_weights` were inverted for large messages.
- **Calls.** A late reply was a success, `flush` waited for later messages, and `get_deadline` was early after a pause.
- **Addresses and incarnations.** A server that had lost its incarnation locked out its clients. A superseded process replaced a learned address. `rebind` closed the old port early, and a peer could keep the closed one.
  A message for a restarted peer waited up to 4 s for its dial. A child that was forked during a handshake, or during another thread's first use of the library, hung.
  An idle connection that died silently was replaced after 24 s, and now within 10 s. `shutdown` waited for a hung disk. A restarted daemon on a busy core
  slept between its dials, and closed sockets stayed in the kernel for a minute or more after heavy loss.
  With [two networks](../docs/operating/deployment.md#two-networks), a daemon or its `MonitorClient` could dial a monitor only from an address that got no answer.
- **Memory and isolation.** Closed sessions, peer groups and a second messenger bypassed the send limit, and reconnecting peers exceeded it. One paused or slow reader stopped
  all dispatch. Calls for paused replicas, and killed clients, blocked the inbox. Deferred forwards starved `send_wait`, and slow peers delayed the admission of others.
  Messages for paused peers kept whole slabs resident, and small ones a page each. The inbox did not count the padding of aligned payloads, and several slow readers together stopped other peers' requests, which one that starts later still can.
- **Python** confirmed messages that an interrupted `receive` never returned, skipped a change at Ctrl-C in `next(watch)`, and dropped accepted messages silently
  after a rejected call, a cancellation or `sys.exit`. Messages followed a withdrawn call too early, waits behind one could deadlock, and the `*_async` waits never yielded.
  One peer's backlog starved the others, single-threaded servers with large replies waited for each other, `flush` waited for later messages, and a thread's first call could abort a process that was out of memory.
  Lost messages had no report after a cancelled `to_thread(flush)`, in a `multiprocessing` worker, and at the end of a program with its own log formatter. `open_session` skipped a reset session that the peer had opened,
  and a signal handler's `receive` skipped a message. A weak reference's callback could crash the interpreter, and a full default executor stopped `wait_for_change_async`.
- **Commands.** `seqlink` and `seqlink-monitor` aborted if their output could not be written, and at a limit on threads. `--delete=false` deleted the key. `pipe` did not exit while its output was full.
  An interrupted `replace-authority finish` could not be repeated. `monitor add --wait` reported no effect at an outage after its addition, and `cluster down` in a copied directory stopped the original.
  An interrupted `monitor remove`, `seqlink-monitor init` or `restore` could not be repeated, and `monitor add` and `set-address` could list an address twice in a file.
- **Configuration.** An invalid edit blocked certificate renewals and the promotion of learners, and a reload replaced a valid certificate by one outside its validity period.
  The warnings of expiry and of the descriptor limit were missing in some cases, several errors named no line,
  and a non-ASCII authority name made `/metrics` invalid.
- **Examples.** `replicated_log` could exit with 0 while a replica lacked entries, and a restarting daemon stopped the repairs of `object_store`.

## 0.4.0: costs

Medians and ranges of 3 alternating runs on 32 AMD EPYC vCPUs with varying steal time, by the commands of [Performance](../docs/performance.md) with seed 9400,
and `monitor_benchmark --system seqlink --scenario throughput --duration 3`. [The journal](costs-0.4.0.md) has each run.

| Measure | 0.3.0 | 0.4.0 |
| --- | ---: | ---: |
| `storm`, `peak` stream: p99 of quiet seconds, ms | 3.5 (2.9 to 2,700) | 4.5 (2.9 to 24) |
| `storm` with seed 9402: p99 of `replication` in the worst second, ms | 4.5 (4.5 to 4.9) | 7.3 (7.3 to 12.6) |
| `storm-overlap`: longest healthy wait, s | 30 or more in each run | 4.0 (1.4 to 12.7), and 22 to 25 with three other seeds |
| Monitor writes of 1 KiB a second, one at a time | 813 (735 to 816) | 702 (680 to 707) |
| The same, 256 in flight | 50,700 (48,900 to 53,000) | 48,300 (45,000 to 48,400) |
| Monitor reads a second, 256 in flight | 150,000 (137,000 to 166,000) | 129,000 (126,000 to 132,000) |

These follow from the design, and were not measured:

- A change of the map or of the members takes two commits. A new term and a change of the access policy each delay writes by one commit, and concurrent revocations take one commit each.
- An isolated write is followed by one more `fdatasync` on each monitor. Each log write and each applied batch needs one more `pwrite`.
- Each election adds 1,024 empty log entries, and at most 1,024 writes share a commit. A follower's store lags by up to two of its own log writes.
- Each monitor reads its data directory after each start and every hour, and a rolling restart waits for that. A damaged monitor is repaired only after its peers' verifications,
  and its store or log can grow until then. A damaged leader applies each write twice.
- Incarnations after a restore or forced recovery start near 4e15, not 2e15. A slow leader resigns only after its first commit.
- The only voter of a cluster needs a second `fdatasync` for each write.
- After a get or list times out, that client's next ones wait for its response. A client reconnects to the monitors when its certificate is renewed.
- A watch reports an outage later while its connection still carries data. Each renewal keeps one more file for each process.
- A daemon can stay `stalled` for 10 s after its last session that `pause_delivery` blocked.
- A failover takes 120 to 240 ms longer if the first candidate's disk is slow, and up to 6 s longer while a paused leader's bulk data still arrives.
- A second process of a monitor's name disconnects the voter at each attempt: for about 1 s if the quorum needs that voter, and otherwise for 30 s.
- With `payload_alignment_bytes`, the inbox holds fewer padded payloads, 1/48 more of its limit is reserved for the guaranteed shares, and a burst needs a round trip for credit from 109 KiB on, not 218 KiB.
- A thread waits in `reply` once 392 MiB is deferred for one session, not 912 MiB.
- Three other hosts probe each daemon's addresses, with about one connection a second for each. A `client_address` is checked only from hosts that its subnet has answered.
- A close with unconfirmed messages starts a probe, at most one a second for each peer. An idle session sends a keepalive every 6 s, not 20 s.
- A daemon that started at a new address over 3 s before a new leader boots up to 3.5 s later.
- A client that claims a higher incarnation can reset the sessions of a server with a static address three times.
- A daemon that no monitor hears when it is revoked stays up for about 8 s more.
- A daemon that has long been down and then loses power is retired after 45 s, not 10 s. A restart under a known name takes one more round trip.
- An event loop that is behind gives up to half of its time to large messages. A closed connection can hold its descriptor for 40 s.
- Above a round-trip time of 375 ms, a probe of a wrong address takes up to 8 s, not 1.5 s. Above 310 ms, a daemon with bad paths is `stalled` for 16 round trips, up to 60 s, before it is down.
- Failing addresses take up to 16 more descriptors. A peer that reads nothing can hold two thirds of a Python program's send limit while large messages of higher channels are queued.
- A client's handshake can have one more parameter, `min_receiver_age`, which earlier releases ignore.
- Python's `*_async` waits take one iteration of the event loop each. `receive_batch` returns one event at a time while queued reset notices return over 1/64 of the send limit.
- Each `wait_for_change_async` that has to wait starts a thread.

## 0.3.0: fixed

- A paused replica, killed clients, or clients that read no replies stopped writes among healthy peers.
  Deferred replies could exceed the memory limits.
- A write marker on a reverted disk could lose confirmed writes. A sync could install a store of a given-up history, and versions were
  used twice after a forced recovery. A wiped monitor could form a second cluster that clients used. After a second `init`, an old
  disk could replace the new log.
- A crash after a blob collection could leave records without their metadata. A truncated MANIFEST prevented every start.
  A process that was killed while it replaced a file left a partial `*.tmp` file.
- A daemon that replaced a running process of its name could be refused permanently.
- Healthy daemons went down after a switch restart, behind a firewall, or under a shortage of CPU.
- A leader that was cut off took 3 s to replace. A monitor with a wrong address could vote and lead.
- Writes under other prefixes cancelled watches, and a slow disk delayed them with needless reads.
  Simultaneous scrapes failed. A restart could repeat a sync.
- An oversized message behind a deferred one reset its session. Short connections grew the backoff, and stalled ones delayed reconnects.
- The replies of slow handlers left late. Thread counts ignored the control group's quota.
- `abort_connection` left a connection whose first flight was unanswered. `max_handshake_duration` counted the process's own pauses.
- A failed allocation in the library threw an exception, lost a reset notice or ended the process. It now
  [uses a reserve, and then waits](../docs/concepts/guarantees.md#when-the-process-is-out-of-memory).

## 0.3.0: slower

Medians against 0.2.0, in alternating runs of 400 daemons. [Performance](../docs/performance.md) has the method.

| Measure | 0.2.0 | 0.3.0 | In return |
| --- | ---: | ---: | --- |
| Until every session is connected after a storm; after a restart | 0.12 s; 0.9 s | 1.6 s; 1.6 s | Idle sessions reconnect gradually: the storm's worst second has a p99 of 7 ms instead of 13 |
| `failover`: p99 between healthy daemons, `peak` stream | 45 ms | 71 ms | The worst second of all writes has 264 ms instead of 445 |
| `failover`; `crash`: its worst second, `replication` stream | 35; 46 ms | 58; 71 ms | That stream's p99 over the whole run is 35; 28% lower |
| `failover`: its worst second, `peak` stream | 130 ms | 180 ms | Nothing known |
| `storm-threads`: `replication` p99 between faults | 1.08 ms | 1.15 ms | The `peak` stream has 1.38 ms instead of 1.64 |
| Cold start | 3.8 s | 4.1 s | Nothing known |

## 0.2.0: fixed

- Overload could stall or reset replicated writes, and stuck peers could stop large messages to healthy ones.
- A retry after a long pause could apply a monitor write twice.
- `backup` and `dump` of a killed monitor could omit confirmed writes.
- A replaced monitor's old process could count toward a quorum again.
- A failed system call at a start quarantined a good disk. Commands run as root changed the owner of files.
- A sync failed on slow links and with large values, and started again after each session reset.
- Overloading clients stopped all monitor writes. A trickle of writes rewrote the store, and deleted keys slowed lists.
- A group of daemons that was cut off alternated between down and up.
- Peers with different `connection_timeout` values replaced idle connections.
- Resumption keys were usable twice, and were not erased.
- A blocked standard error froze a process.
- Crashes at exit, without AES-NI or AVX, and without `epoll_pwait2`.
- The library took its host's signals, ignored SIGPIPE for the whole process, and passed `SCHED_BATCH` on to application threads.
- Payload memory was not returned to the system.

## 0.2.0: slower

[Monitor](../docs/performance-monitors.md) reads, a single client's writes and syncs measured slower than in 0.1.0.
