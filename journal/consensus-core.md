# The shape of the consensus core

The restart rules were checked in a model in which a handler writes and sends in one step, a copy is one message and
the log is never trimmed. The production core has none of those simplifications. These choices closed the gaps. They
were made by argument and checked in the simulator; the rejected options were not built or measured.

## Who orders writes and messages

Option 1: return messages tagged "after this write", as etcd's core does, and let the host order them. Option 2, chosen:
the core holds them itself. The host then has no ordering rule to get wrong, one acknowledgement for each write falls
out of it, and a term change can drop held acknowledgements in one line.

## Where rule 5's copy is staged

The model stages the whole copy and installs it atomically. For a long log that needs a second log database and a
switch that covers the log and the store together. Instead, committed entries go straight into the live log, since any
log may hold them, and only the provider's uncommitted tail waits in memory. An empty disk stays uninitialized until
rule 6, and reports position zero until then. The copy stops at the target instead of at the provider's end, so it
finishes under continuous writes.

The same thought removed the atomic write across log and store: a store ahead of its log is a committed prefix, so at a
start the log restarts at the store's position.

## When the run ID is redrawn

The model redraws it in the same step as the install. With an asynchronous write, the disk is repaired before the core
hears of it, and in that window a reply given while stale could still be confirmed. So the core redraws it before the
write starts.

## Failover against spurious elections

One short election timeout cannot give both a fast failover and calm on a saturated machine. The timeout is long (1.5 s),
a process counts its own pauses as 100 ms at most, and the fast path uses evidence instead of time: the leader's
connection closed, or it probes under a new run ID. The pre-vote makes false evidence harmless. In virtual time with
writes of up to 10 ms, all 200 seeds commit within 0.5 s of a kill, and 220 s in which every monitor is repeatedly paused
for up to 1 s cause no election. A leader that is paused or cut off still costs 1.5 to 3 s.
