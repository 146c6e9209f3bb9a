# Bug 887: Python held a daemon's lower channels beside large replies

Found by a tester, a model. A regression from [the hold of requests](bug-140-python-servers-wait-for-each-other.md#holding-requests-back), in no release.

**Symptom.** Beside 1,000 replies of 1 MiB to requests on channel 2, messages on channel 0 waited for 9.5 s, and a call's timeout was reported 6 s late.

**Cause.** The hold covered every event up to the request's channel.

**Fix.** It covers only the messages of that channel, as the pause in C++ does. The script's messages wait for 0.01 s.

**Test.** `test_held_requests_delay_no_lower_channel` fails without the fix.
