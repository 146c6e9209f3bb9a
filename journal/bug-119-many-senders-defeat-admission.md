# Bug 119: with many senders, admission never acts

Found by the tester of the network, a model: 20 senders to one slow handler kept a queueing delay of 16 s.

**Cause.** An account gives one delay sample for each drain of its whole queue, and a long queue's sample becomes the base delay.

**The attempt, not kept.** Each step adds to the one before. The figures are the highest delay late in single runs, on CPUs that were 84 to 99% busy.

| Step | Script | Simulator, target 3 s |
| --- | --- | --- |
| A release inside a late sample lowers the limit, and the first release of a burst sets the base | 18 s | 12 s |
| No rise of the limit for a stall within 2 s of such a release | 17 s | 12 s |
| Such a release also prevents a new base while the queue is long | 11.6 s | 4.2 s |

The floor of 8 MiB is 1.6 s at the script's rate. By reading, that delay then becomes the base, and the limit doubles every 2 s, faster than a sample can show it.
A fix needs a sample for each message, and growth by the measured rate. It will also shorten the queue of `ProgressOfEarlierMessagesDoesNotRestartTheUnconfirmedAge`.

**Fix.** Each sender has a [window](admission.md) that follows the delay. The test is `BacklogTest.AdmissionShortensTheQueuesOfManySendersToOneReceiver`.
