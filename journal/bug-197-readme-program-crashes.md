# The README's program crashes

After `seqlink cluster up`, the README's four lines ended with SIGSEGV. They used the directory of `daemon.7`, which a load daemon had locked, and dereferenced the error.
That cluster also has no `daemon.8`. No test ran them.

**Fix.** The README has a complete program that checks each result, and the commands that issue its two daemons.

**Test.** `test_readme_program_runs_with_the_readme_commands` takes both code blocks from the packaged README, and runs them against the unpacked package.
