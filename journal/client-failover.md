# How a client finds the leader

**Problem.** A write without a quorum must be reported as having had no effect, a failover must be quick, and a slow leader
must not be flooded with retries.

**Options.** These were compared by reasoning; only the last was built.

1. Send each request to the current guess, and follow redirects. A request sent to a paused or partitioned monitor is never
   refused, so most writes without a quorum would end as `outcome_unknown`. Each wrong guess also resends every pending value.
2. Resend on a timer. A leader that waits for its disk then gets every pending write again, when it can least afford it.
3. Probe first, with a request of a few bytes, and send only to a monitor that has just said that it leads. Sessions are
   lossless, so nothing is resent on the same session. The same probe tells a slow leader from a paused one. It costs one
   round trip after 100 ms of idleness.

Counting the attempts that were sent and not refused makes `unavailable` and `outcome_unknown` exact.

**Reloading.** A signal handler does not belong in a library that daemons link, so each process polls the status change
times of four files once a second. Monitors push their address list to daemons and clients, so that replacing a monitor
needs new files on only the monitors' machines.

**Overload.** The first client resent every refused request 10 ms later. With 256 writes of 256 KiB in flight, the leader then
mostly decrypted and refused values. Sending one request for each success or tick cut the client's CPU from 0.50 to 0.27 cores.
