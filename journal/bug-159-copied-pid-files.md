# `cluster down` in a copied directory stopped the original

**Found by** the tester of the operator's tools, a model, as a lead. The fixer of those tools, a model, reproduced it.

**Symptom.** A running local cluster's directory was copied. `cluster down` in the copy stopped the original's monitor.

**Cause.** A pid file identifies a process, and not the directory in which it runs.

**Fix.** A pid file does not count if the process's command line names another directory that has the same file. A moved directory still stops its processes.

**Rejected on paper.** The directory's inode number in the file is not stable on every file system, and earlier releases could not read such a file.

**Test.** `test_down_in_a_copied_directory_stops_no_process_of_the_original` failed before.

**A hole in the first fix,** from a tester, a model: it took the last argument for the configuration file, and a daemon has further ones. The test now has a daemon, and failed with that fix.

**Cost.** One more read in `/proc` for each check of a process.
