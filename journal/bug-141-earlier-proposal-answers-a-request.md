# A copy of an earlier map proposal answered a later request

**Found by** a model that read `map_leader.cc`, which recognizes its command by the bytes. A unit test confirms it. It was not shown on real processes.

**Symptom.** A change of the map can return success with no effect, because a deposed leader's map has the requested state, although the current map has not.

**Cause.** A request that changes nothing is answered when an empty command commits, which shows that the leader still led after the request arrived. All such commands
of one epoch had the same bytes, and the leader proposes a command again after 1 s. So the second copy for one request could answer the next request. That copy
can commit on acknowledgements from before this request, and before another leader's change. A withdrawn proposal that was computed again had the same effect.

The lead named another term or proposer. That part is refuted: a `MapLeader` starts only after an entry of its term is applied, and ends with the term.

**Fix.** Those commands carry a `proposal_number`, which every release ignores when it applies them. Numbering all commands was rejected on paper: equal
epochs of two leaders would get different digests, and a forced recovery would refuse more daemons.

**Test.** `AdminRetryTest.CopyOfAnEarlierProposalAnswersNoLaterRequest`.

**Cost.** A few bytes in those commands.
