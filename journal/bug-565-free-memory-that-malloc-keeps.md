# Bug 565: large messages stopped permanently after the process had been at its memory limit

**Symptom.** `DeliveryContinuesAfterTheHostHasTakenTheReserveToo` ran into its timeout in 3 of 400 runs with four copies on two cores, and in none of 180 runs with one.
The receiver logged "no memory for a message" and reconnected endlessly, although the host had freed all its memory.

**Cause.** Payloads of 128 KiB or more are mapped. One live block at the top of the heap made malloc keep the 55 MB below it, so the process stayed exactly at its
`RLIMIT_AS`, and no mapping succeeded again. The first guess, that the test's idle sessions had filled the limit, was wrong: the process had 23 MB resident.

**Fix.** A payload for which no memory can be mapped comes from the heap, as the memory reserve's parts already did.

**Test.** `MemoryLimitTest.LargeMessageUsesTheFreeMemoryThatMallocKeeps`. With eight copies on two cores, the first test had failed 8 of 294 runs, and now passed 640.

**Cost.** Such a payload's memory returns to malloc, and not to the operating system.
