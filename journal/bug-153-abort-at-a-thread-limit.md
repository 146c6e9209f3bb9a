# A monitor aborted at a limit on threads

**Found by** the tester of the operator's tools, a model.

**Symptom.** With `RLIMIT_NPROC` from 1 to 17, `seqlink-monitor run` ended with SIGABRT. The manual promises exit status 1. `seqlink cluster renew` aborted too.

**Cause.** RocksDB, the monitor's lanes and `std::async` throw `std::system_error` if they cannot create a thread, and nothing caught it.

**Fix.** The monitor's terminate handler reports that one error, on any thread, and exits with 1. Every other exception still aborts. The commands that write a cluster's files run their steps on the calling
thread if they get no other.

**Rejected on paper.** Catching the exception would unwind through RocksDB, which is not exception-safe, and would miss its background threads.

**Tests.** `test_monitor_exits_with_1_at_a_thread_limit` and `test_renewal_needs_no_thread` failed before.

**Cost.** None.
