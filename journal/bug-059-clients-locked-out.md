# A server that had lost its incarnation locked out its earlier clients

**Found by** the tester of sessions, a model.

**Symptom.** After a restart with an empty disk and a lower clock, a new client connected first. The earlier client refused the server permanently.

**Cause.** The new client's session counted as the server's join, after which it ignores what clients report.

**Fix.** A session with a client is no join. Letting clients forget a server's incarnation instead would weaken P2.

**Test.** `IdentityTest.NewClientDoesNotKeepAServerFromLearningItsEarlierIncarnation`.

**Two remainders.** A server that first joined through another server still locked its earlier clients out. And an old process that had only clients continued above
its replacement when a client reported that one. The numbers cannot tell a predecessor from a successor, but the start times can.
A server now tells its age in each handshake, and a client reports the age of the process that it knows. A server continues above an earlier process,
also after its join, and ignores a later one once it has had a session. Test: `ReplacedServerTest`.

**Cost.** A client that lies can reset the sessions of a joined server with a static address 3 times, and those of a server that has only clients at any time.
It cannot stop either. If a replacement ends, and its clients return to the old process, they refuse it, as in release 0.3.0.

**A third remainder.** A client had no age for an incarnation from `update_peer`, or for a predecessor of release 0.3.0. But it knows when it learned the number, and a number that was known before
a server started is no successor's. It now reports that time as `min_receiver_age`. The client still refuses every lower incarnation, so P2 is unchanged.
Tests: `ServerThatHasJoinedContinuesAboveAnIncarnationThatAClientLearnedBeforeItsStart`, and `ServerThatHasJoinedDoesNotContinueAboveAReplacementThatAClientHasFromUpdatePeer` for the other order.
The cost is one more optional handshake parameter, which earlier releases ignore.

**What cannot be fixed.** A client that learns the number only after the server's start, or that runs release 0.3.0, has no evidence of the order. Take two histories. In one, the number is that of a
predecessor whose clock was an hour ahead. In the other, it is that of a live replacement on such a machine, and the client has the old address. The client and the server see the same calls, frames and clocks in both.
So any rule that connects them in the first lets the old process end its replacement in the second, which is [bug 55](bug-055-old-process-ends-its-replacement.md). Only the operator knows which it is: the server logs the number,
and `advance_incarnation` ends the lockout. `IdentityKnownIssueTest` is the expected failure.

**The proof, for release 0.5.0.** Clients of release 0.3.0 are gone, so only `update_peer` after the server's start remains. Let server S have incarnation 5, and let the application of client C pass 9.
In run A, 9 belongs to S's dead predecessor. In run B, it belongs to a live replacement that is cut off from S, from C and from the server through which S has joined. S's disk is empty in both, and no process that S or C can reach
has met 9. So both have the same inputs in both runs. To connect them in A, either C accepts 5 after 9, which breaks P2 for an application that has seen 9, or S continues above 9. In B, the latter makes the replaced process
supersede its replacement. With monitors the case does not arise, because the map orders the boots.
