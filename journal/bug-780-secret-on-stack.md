# Bug 780: a thread's stack keeps a secret of a closed connection

**Found by** the tester of [the new handshake](own-tls-handshake.md), who tried each 32 bytes of a process's memory as a key for a recorded connection. Release 0.5.0 has it too.

**Cause.** A `Secret` erases itself, but its copies pass through vector registers. The first call of a lazily bound function saves those registers on the stack, and so does a signal.
The first connection's `reply_secret` stayed there.

**Fix.** `SecretScope` erases the registers and 16 KiB of stack after each step that works on secrets. `SecretMoveGuard` does so after a `Connection` has moved.

| Option | Result |
| --- | --- |
| Link with `-z now` | Rejected on paper. It covers neither signals, nor libstdc++'s own lazy calls, nor an application's link flags |
| The attribute `zero_call_used_regs` alone | GCC 12 leaves `zmm16` to `zmm31`, which glibc's `memcpy` uses. Those are erased in assembly |
| `SecretScope` alone | The tester's script still failed in 4 of 4 runs, because the messenger moves each `Connection` after its setup |

**Test.** `SecretScopeTest.ResumptionLeavesNoSecretBehind` raises a signal after each step, and searches the stack.

**Cost.** A new connection writes 16 KiB of stack about a dozen times, both ends summed. A message pays nothing.
