# Bug 703: `storm-overlap` has writes refused (open)

Found by a comparison with 0.4.0 on 32 cores, which served all writes within 1 s where 0.5.0 refused 22,911.

**Cause.** The load nearly fills the machine, and the four busiest daemons get less CPU time than their replies need. Admission then refuses for the sender's own lag.

**What changed.** [Send coalescing](send-coalescing.md) lowered the refusals in four of four pairs, by 8 to 62%, and admission now tolerates a backlog of about 1 s.

**What remains.** On the hosts of those runs, the load filled all cores before any fault, and writes were refused in nearly every second. 0.4.0 was not run there, so the comparison is open.
The outcome depends on the machine's speed, and has no deterministic test.
