# Bug 901: Python servers failed each other's replies if their requests used two channels

Found by a tester, a model. It is a remainder of [bug 140](bug-140-python-servers-wait-for-each-other.md), and release 0.5.0 has it too. Up to 949 of 1,200 replies failed.

**Cause.** A peer's hold covered one channel, so the other channel's requests refilled the backlog.

**Fix.** After each further 1/16 of the send limit in replies, a hold adds the channel of the last request.

**Cost.** Each channel can add one request's replies to the backlog, so the bound for one request falls with the number of such channels.

**Test.** `test_servers_answer_requests_of_two_channels` fails without the fix.
