# Admission of certificate handshakes

## Problem

An acceptor kept 256 unfinished connections and evicted the rest, including handshakes that it had already signed. It also held unknown resumption secrets while its queue was not empty,
and evicted those without the refusal, so their dialers returned with the same secret. On 0.4.0, a daemon's restart with 18,000 clients took 11.7 s and 45,626 failed handshakes.
After a restart of all monitors, 10,000 daemons needed [38 to over 60 s](bug-203-simultaneous-boots.md).

## Decision

1. `HandshakeAdmission` decides at the ClientHello, before any public-key work. An admitted handshake keeps its slot.
2. Servers, daemons that dial a monitor, and clients each have their own slots. They are served in that order, but clients get one handshake in eight.
3. A dialer without a slot is told when to return. The times are spaced by the measured duration of a handshake.
4. A map subscriber closes its session with a monitor whose port refuses. Before, it kept dialing each one that it had tried, and started five handshakes when they returned.

| Rejected | Why |
| --- | --- |
| A queue of 2,500 | Measured for bug 203: a client's write waited 25 to 45 s |
| A queue for every dialer | Unauthenticated connections would hold most descriptors, and the wait would exceed `handshake_timeout` |
| Strict priority for daemons | The store would be unusable until the last daemon is back |
| Reporting a retry delay as a failed dial | The session's backoff would replace the acceptor's schedule |
| Closing a monitor's session after any dial error | A session's last error can be that of an earlier one, so a dial that merely queues would be abandoned again and again |

Roles and delays are not authenticated. A false role competes for that role's slots, as a false server name could before. A false delay costs at most 8 s for each dial.

## Measurements

One run each, with three CPUs for the servers and three for the load, on a virtual machine whose other CPUs were compiling. The last row has a later commit and a rewritten load generator,
so its gain is not that of rule 4 alone.

| Case | Rules | Time, s | Notes |
| --- | --- | --- | --- |
| A daemon with 18,000 clients restarts | 1 to 3 | 9.8 | No failed handshake. A postponed dial does not count as one |
| All monitors of 10,000 daemons restart | 1 to 3 | 19.0 | 11,823 connections; the slowest write took 1.8 s |
| The same | 1 to 4 | 9.6 | 10,658 connections; 1.8 s; no false mark-down |

The daemon misses its target of 7 s. It used 2.6 of its 3 cores, and in a profile of first connections 80% of its time was inside OpenSSL's handshake. So only cheaper handshakes or more cores shorten it.
