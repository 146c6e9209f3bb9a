# Bug 928: a handler could count as taking no time

**How it showed.** `TimeSliceTest.BusySessionsShareALoopByChannelWeight` counted 319 deliveries of the heavier channel instead of 320, in about one of 50 runs under load.

**Cause.** Time slices used `RunClock`: the steady clock, less the thread's wait for a CPU. It read the two one after the other, so a preemption between them was subtracted from the handler before it. Reading them in the other order only moves the error to the next handler.

**Fix.** The class is [deleted](real-host-defaults.md), and time slices use the steady clock. A preemption can now end a link's turn early.

**Test.** That test, unchanged. With 32 copies on four cores, 640 of 640 runs passed.
