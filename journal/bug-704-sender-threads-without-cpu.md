# Bug 704: a daemon with sender threads and too little CPU completed less than in 0.4.0

Found by a study of daemons that fall behind: as little as 55% of 0.4.0's completions.

**Cause.** Each sender thread wrote each message itself, and was preempted in that system call with the application's lock held, on which the loop then slept.
The loop's turns were in elapsed time, so one preemption ended the backlog turns of a round.

**Fix, measurements and cost.** See [send coalescing](send-coalescing.md).

**Tests.** `CpuShortageTest` gives the loop the scheduler statistics of a shortage, and counts the system calls of the sending thread and the turns of two peers. `SendCoalescerTest` and `RunClockTest` cover the rules.
