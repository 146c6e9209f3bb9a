# A cancelled `to_thread(flush)` hid the loss of accepted messages

**Found by** the tester of clients, a model.

**Symptom.** The await was cancelled while the peer was paused or restarting. 0 to 3 of 200 messages arrived, and `async with` ended with no error and no warning.

**Cause.** The job's thread kept waiting. When it failed, the module recorded the failure as reported, although asyncio discards that exception.

**Fix.** The error of a send, call or flush counts as a report only if its job's await is not cancelled. A later cancellation undoes the record, from a callback of that future.
The same mistake was in two more places. An error that the block's own close causes in another thread no longer counts, because nobody may read it. A block inside a cancelled job also warns, because its exception is discarded.

The first version missed a job that fails before asyncio has attached its future. In the default executor, such a job now waits for that, for at most 1 s.

**Rejected, by reasoning.** Counting no error of any job would raise at the end of each program that awaits `to_thread(flush)` and handles its error.

**Tests.** In `test_python_interruptions.py`, the eight cases of `test_error_of_a_cancelled_job_does_not_count_as_a_report`, `test_job_that_fails_at_its_start_and_is_cancelled_does_not_count_as_a_report`,
`test_flush_that_the_exit_ends_does_not_count_as_a_report` and `test_block_in_a_cancelled_job_warns` failed before. `test_error_of_an_awaited_job_counts_as_a_report` guards the other direction.
The tester's script gets a report in 3 of 3 cases.

**What remains.** If a task is cancelled after its future has got the error and before it resumes, asyncio replaces the error, and the future shows no cancellation.
`test_error_that_a_cancellation_replaces_in_its_task_does_not_count_as_a_report` is the expected failure. By reading, the same holds for a job of the program's own executor that fails before asyncio attaches its future, and is cancelled at once.
Testing whether the exception's traceback has reached a coroutine would detect the first. It was rejected by reasoning: an error that the program reads by `Future.exception` or from `gather` has no such traceback, so correct programs would raise.

## The second fix

**Found by** the tester of the Python fixes, a model.

**Symptom.** 200 messages were still lost without a report: if the close of `async with` ended another thread's flush, if a cancelled `gather` discarded a finished flush's error, and if a job returned its errors and was cancelled.

**Cause.** As for the remainder above: the first fix counted every error as a report, except on a list of ways to discard it. No such list is complete, because any future can stay unread.

**Fix.** An exception counts only in the messenger's owner: the thread, task or executor job that entered the block, or else created the messenger. There the program catches it, or it propagates through the block.
This replaces `ignore_later_reports`, and closes the known issue. The cancellation check remains for an owner that is itself a job.

**Rejected, by reasoning.** Excluding only executor jobs misses a task that calls `send` or `flush` itself under a cancelled `gather`, and other thread pools.

**Cost.** The one that the first fix avoided. A program that handles the error of `to_thread(flush)`, or handles it in another thread, and never receives the `ResetNotice`, gets a second report of the same messages.
After a timeout, the block's end also flushes that session again. The changelog has the upgrade step. A program that discards the exception of the whole block still discards the report.

**Tests.** The former expected failure, both cases of `test_error_that_a_cancelled_gather_discards_does_not_count_as_a_report`, and `test_flush_that_a_close_ends_does_not_count_as_a_report` failed before.
`test_error_of_an_awaited_job_needs_a_report_to_the_owner` replaces `test_error_of_an_awaited_job_counts_as_a_report`, which asserted the old rule.

## The changelog omitted the second wait

**Found by** the tester of these fixes, a model.

After a handled timeout of `to_thread(flush)`, the tester's block ended after 5.18 s instead of 0.18 s, with `flush_timeout=5`. The behavior stays, and the changelog now names the wait.
