# Bug 901: Python servers fail each other's replies if their requests use two channels

**Open.** Found by a tester, a model. It is a remainder of [bug 140](bug-140-python-servers-wait-for-each-other.md), and release 0.5.0 has it too. Up to 949 of 1,200 replies failed.

**Cause.** A peer's hold covers one channel, so the other channel's requests refill the backlog.

**A failed attempt.** In 2fe6c1d2, a hold added the channel of the last request after each further 1/16 of the send limit in replies. That passed the test, but worsened [bug 903](bug-903-python-servers-hold-replies.md), and was undone.
It was not tried again with the fix of that bug.

**Test.** `test_servers_answer_requests_of_two_channels` is the expected failure. It failed in 80 of 80 runs.
