# Bug 810: the event of a member change lacked its actor

A known issue, found by reading.

**Symptom.** The leader fails just after it has appended a member list. The change's event then has no actor and no subject, so `events --subject` omits it.

**Cause.** The event is a second log entry, and only the leader's memory held the request.

**Fix.** The list's own entry names the changed monitor and the requester, and every leader derives the event from it. That also replaces the leader's memory of the previous list, by which it recognized a promotion.
Release 0.5.0 stores the entry's bytes unchanged, so the digests agree during an upgrade. If a monitor of 0.5.0 is the failed leader or its successor, the event still lacks the actor.

**Test.** `MemberEventTest.SuccessorOfAFailedLeaderNamesTheActor`, which fails without the fix.

**Cost.** Two names in each list.
