# Bug 903: two Python servers held each other's replies

Found by a tester, a model. A regression from [the hold of requests](bug-140-python-servers-wait-for-each-other.md#holding-requests-back), in no release.

**Symptom.** Both programs sent requests on channels 0 to 2, and replied on the next higher one. An exchange took 30 s instead of 1 to 3 s.

**Cause.** A hold covers every delivery of a channel, the peer's replies too. So each program stopped a higher channel until a lower one had drained.

**Fix.** A program holds only a channel below all on which it has replied to that peer. The exchange takes 0.9 to 1.8 s, and its replies fail as in release 0.5.0, which is [bug 901](bug-901-python-holds-one-request-channel.md).
Undoing the attempt at bug 901 did not suffice: the exchange still took 15 s. No tester has tried this fix.

**Test.** `test_channel_that_carries_replies_too_is_not_held` fails without it.
