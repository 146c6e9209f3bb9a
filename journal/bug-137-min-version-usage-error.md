# A `--min-version` out of range was an I/O error

**Found by** the tester of the operator's tools, a model.

**Symptom.** `seqlink cluster init --restore` exited with 1, and printed only "Run with --help for more information".

**Cause.** The command passed the value unchecked to `seqlink-monitor restore`, and reported the last line of that program's output.

**Fix.** Both commands check the same range. The usage error for `++` or `--json=maybe`, which listed the subcommands, now names the argument too.

**Tests.** `test_min_version_out_of_range_is_a_usage_error` and `test_refused_argument_is_named` failed before. The tester's script passes.

**Cost.** None.
