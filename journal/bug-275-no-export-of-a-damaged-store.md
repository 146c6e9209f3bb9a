# No command exports the intact records of a damaged store

**Found by** the runs of [bug 273](bug-273-last-copies-without-a-command.md). It is open.

**Symptom.** `backup` fails at a store's first damaged record, and `dump` ends there. If no cluster can serve that store and no other disk has its writes, the later records are in the files, but no command reads them.

**A fix** needs a scan that resumes after a damaged value or block. The expected failure is `test_known_issue_dump_prints_the_records_after_a_damaged_one`.
