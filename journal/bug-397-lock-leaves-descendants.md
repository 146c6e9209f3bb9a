# Bug 397: the descendants of a lock's program outlived the lock

`seqlink lock KEY -- sh -c 'worker & wait'` signalled only the shell. The worker kept running beside the next holder, after a lost lock, after the
program's exit, and after a SIGKILL of the command.

| Option | Verdict |
| --- | --- |
| A process group for the program | Not built. It misses a child that calls `setsid`, and a background group cannot read the terminal |
| The command itself as a subreaper | Not built. Nothing ends the descendants if the command is killed |
| A cgroup or a PID namespace | Not built. They need privileges, and change what the program sees |
| A subreaper between the command and the program | Kept |

The helper is the same executable, started again, because the command has threads and a forked copy could not allocate. It ends only when it has no child left,
and the command releases the lock after that. So a program can no longer leave a background process behind.

**Tests.** `test_lock_program.py`. **Not covered.** A command that is paused cannot signal, and a SIGKILL of the helper ends only the program. Both need the fencing token.
