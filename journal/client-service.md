# The monitor's client service: limits, history and watches

The figures below come from single runs on a 32-core machine that was shared with builds (load 90 to 160). They show
behavior, not speed.

## Responses that nobody reads

In 0.1.0, 24 readers that were killed during reads of 16 MiB failed all 4 later checks: a large read, a large write, a
small write and a mark-down. Their responses stayed in the send queue that consensus shared, and each session could hold
64 MiB more in a backlog.

- A second listener for clients would separate the memory, but changes every deployment's addresses. Rejected.
- Channel reserves alone do not stop a client from using the channel of consensus. Rejected.
- Chosen: peer groups in the messenger. A read's response is never queued outside the messenger: if it does not fit, the
  request runs again later. That wastes one read for each refusal.

All 4 checks now pass. With 80 readers of 16 MiB paused by SIGSTOP, the leader peaked at 510 MiB resident, and the slowest
small write and large read of another client took 28 ms and 166 ms.

The node still has one mutex. `std::mutex` lets a busy thread lock again before a waiter wakes, so client threads take it
with low priority. By calculation, a request of 16 million empty fields would parse into 600 MiB, so fields are counted first.

## Overload

Five monitors on one CPU, offered 4 times their peak for 25 s and then half of it:

| | Peak, writes/s | Goodput in the last 10 s of overload | First 10 s afterwards |
| --- | --- | --- | --- |
| 0.1.0 | 11,813 | 0 | 0; full rate after 30 to 40 s |
| Window of 2,048, backlog limited to 1 s | 7,690 | 11,460 | All, and a backlog of 21,000 |
| Window and backlog follow the completion rate | 6,729 | 7,416 | All, and a backlog of 3,200 |

The first design assumed that the leader's limit on pending writes would shrink the windows. The backlog, 2.8 s of work,
suggests that it does not: with little CPU time, requests wait in the leader's sockets before it can refuse them. So the
window is now also limited to a quarter of a second of completions, and the backlog to half a second.

Shedding must not start during a failover, when the queue grows for another reason. It therefore needs recent responses.

A client with 8 concurrent writes of 16 MiB avoided the healthy leader permanently in 3 of 5 rounds. It suspected the leader
while no probe was outstanding, so no reply could clear the suspicion. Only an unanswered probe now causes one, probes have
their own channel, and a redirect always probes the named leader: 0 of 18 rounds.

## Detecting a rollback

An index alone fails once the rolled-back cluster has passed it. A term and an index fail too, because the cluster elects
the same terms again. Each leader therefore draws a random ID, and the store keeps one record for each leadership.

## Watch history

- A ring in memory is lost by a restart, so a rolling restart could cancel a watcher that is up to date.
- Old versions in the store would double the bytes written.
- Chosen: the log, with a bitmap in the store of the writes that changed no key. A successful write sets no bit.

The simulator found one wrong answer in about 18,000 seeds. A leader's log read stalled, the leader was deposed, and it applied
its successor's entry before it had overwritten its own uncommitted entry on disk. The watch returned the uncommitted one. A
watch's result is now discarded if the monitor stopped leading during the read.

A monitor that has just synced has no log before that point, and cancels older watchers if it becomes the leader.

## Revocation

A revocation names the public key, because an ECDSA signature can be changed without invalidating it. The first test of the
authority's replacement failed a client's writes: its old connection was closed with a certificate error, which it took for
a refusal. A client that had a connection now gets 3 s to reconnect.
