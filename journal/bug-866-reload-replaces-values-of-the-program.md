# Bug 866: the first reload replaced the monitors and credentials that a program had set

Found by the lead engineer, a model, in the log of [an intermittent test](intermittent-tests.md).

**Symptom.** A program loads a configuration file, and then replaces its monitors in code. After 1 s, the process dials the file's monitors again. Credentials and `credentials_directory` had the same error.

**Cause.** The first poll reports every value, so that it misses no edit between the load and the start. It could not tell such an edit from the program's change.

**Decision.** A reload applies edits, so the latest change wins. The program's value stays until the files change that same value. Ignoring the files for good would let a certificate expire without its renewal.

**Fix.** `ProcessConfig::file_values` records what the files held at the load. The watcher omits a value that the program has replaced while the files still hold that one. Without a replacement, nothing changes.

**Tests.** Three tests of `ConfigWatcherTest` fail without the fix, and the fourth checks an edit between the load and the start.
