# Bug 768: no lease expired while two followers stalled in turns

**Found by** the tester of the fix of bug 753, which caused it. No release has it. A killed holder's lock with a TTL of 1 s still existed after 15 s, while writes committed.

**Cause.** The leader expired nothing while any follower had just become silent. Two such periods can overlap without a gap.

**Fix.** Meanwhile, it still expires each lease that has been due for 1.5 s.

**Test.** `LeaseScenarioTest.FollowersThatStallInTurnsDoNotPreventAnExpiry`.
