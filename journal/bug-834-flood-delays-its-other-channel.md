# Bug 834: a session's backlog delays its other channel (open)

Found by a tester, a model. 51 daemons keep a handler of 2 ms busy on channel 0. One's 20 calls a second on channel 4 take 1.7 to 4.1 s, and 54 to 72% are refused. Release 0.5.0 has it too.

**Cause,** by reading. At the end of a turn, `PeerLink::take_event` counts every channel with a message as a backlog. The channels alternate, so each later turn has one call of channel 4 and one slow call, which ends it.

**Open.** No fix was built. Counting only the channel that has used the time is not enough: a regular turn dispatches from all channels, so a cheap flood on one would give a slow flood on another a turn in every round.
A regular turn must also leave out the channels that have a backlog.

**Test.** `DispatchRoundKnownIssueTest.SeveralMessagesOnAnotherChannelDoNotWaitForEveryFloodedPeer` is the expected failure.
