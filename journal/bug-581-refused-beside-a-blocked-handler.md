# Bug 581: a blocked handler made admission refuse other threads' sends

**Symptom.** The audit's `detection`, seed 3, blocked one handler of a lightly loaded daemon for 16 s. After 2 to 4 s, that daemon's sends to five healthy peers failed with `would_block`
for up to 7 s, except for one message every 3 s. Nothing was lost. The guarantees say that other threads' sends continue beside a blocked handler. Release 0.4.0 had no admission by delay.

Seed 9 failed in the same way.

**Cause.** A window counts the session's inbox as possible answers, and at most as many as that inbox holds. If both sides send at about the same rate, the sends sometimes outpace the stuck inbox.
That looks like a late message leaving a queue, so the window became limited. Its rule for a stall needs 9 s without such progress.

**Fix.** Each tick already carries how long the thread's current handler has run. From 500 ms, the windows ignore the inbox until its next dispatch, as they do after a stall.
Deriving this from the inbox alone was rejected by reasoning: a loop that is far behind also serves a session only every few seconds, and admission exists for that case.

**Cost.** Handlers that each run for over 500 ms no longer slow their own process's requests by the wait of the answers. The peer's dispatch delay and the memory limits still do.

**Test.** `BlockedHandlerTest.OtherThreadsAreNotRefused`. Without the fix, seed 1 has 96 refusals, and at least six more of its 20 seeds fail. With the fix, none does.

**Wrong guess.** That a recent change to the inbox's memory pressure was the cause. The limits were 1 GiB, far above the load.
