# Limits of memory

Which of the narrowed promises on memory can be restored. These are arguments, except where a row links to runs.

| Limit | Verdict |
| --- | --- |
| Stuck daemons block healthy peers at three quarters of the send limit | Some such fraction is unavoidable. An accepted message may not be dropped, a daemon's session survives a pause of 30 s, and a peer can stop just after its message is accepted. So enough peers that stop in turn fill any limit |
| Beside stuck peers, the send limit can be exceeded by 49 MiB | [Three quarters, a hard limit and the channel rule exclude each other](isolation-bound.md#three-quarters) with the present maxima. A hard limit would need a lower fraction, which was not tried |
| Deferrals exceed the limit by what the running handlers send | A handler cannot wait, and its sizes are unknown before it runs. The alternative is to fail its forwards under plain overload, which [was built and undone](bug-067-deferred-forward-pauses-source.md) |
| Peers that stop in turn each cost a gap | A peer cannot be known as stuck before it has stopped, so each can take memory once. Windows bound what each takes |
| One unconfirmed plain message fills its sender's queue | A notice returns every plain message from the first unconfirmed one on, so the sender must keep them, and its memory is bounded. Calls are freed out of order |
| A pause can reset a client's session | Clients are not bounded in number, and their accepted replies may not be dropped silently. So either the session ends, or paused clients can fill the limit. Evicting later is [open](bug-081-evictions-under-congestion.md) |
| A source that forwards to a stuck peer is paused | Its next target is unknown, so it is either paused or refused. Refusing only sources with other targets is [open](bug-067-deferred-forward-pauses-source.md) |
| A replica whose workers hang costs 10 s or more | For the first second, it cannot be told from a group commit. A bound of 1.5 s is [open](bug-065-paused-replica-fills-inbox.md) |
| The guaranteed share is for small messages | A share for one maximum-size message of each of 200 peers would be 12.5 GiB on one channel |
