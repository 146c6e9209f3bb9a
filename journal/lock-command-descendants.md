# Why a program can outlive `seqlink lock`

`seqlink lock` runs its program below a helper process. Each of the two is a subreaper, and kills the descendants if the other dies. The kernel kills the program itself when the helper dies.
If both get SIGKILL at once, the program's descendants survive, and the lock expires. That is a limit of the platform, not a bug:

1. No process can do it. Whatever number of watchers the command starts, the same SIGKILL can end them all.
2. So the kernel must do it, when a process dies or a descriptor closes. Linux has these mechanisms:

| Mechanism | Why it fails |
| --- | --- |
| `PR_SET_PDEATHSIG` | `fork` clears it, so it covers only the program |
| A pipe with `F_SETOWN` and `F_SETSIG`, or the hangup of a terminal | It signals one process group, which `setsid` and `setpgid` leave |
| A PID namespace, whose first process dies | It needs `CAP_SYS_ADMIN` or a user namespace. That changes the program's view of PIDs and file owners, and disables `sudo` |
| `PTRACE_O_EXITKILL` on every descendant | It disables set-user-ID programs, debuggers and LeakSanitizer |
| `cgroup.kill` | A live process must write it, which is case 1 |

So each one either misses descendants or breaks ordinary programs.

3. Even a perfect kill would not give the guarantee. While the command and its helper are paused and the program is not, the lock expires and nothing dies. A request that the program
   has already sent can also arrive after its death.

Only the fencing token protects a write. The manual says both.

**Review** by another model: it holds for a command without privileges that must run any program. A seccomp filter, the one mechanism that the table omits, also disables set-user-ID programs.
A service manager that outlives both processes can write `cgroup.kill`, so under systemd the unit's end covers the descendants. Point 3 applies there too.
