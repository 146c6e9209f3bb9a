# A data directory that root created was unusable for the service

**Found by** the tester of the runbooks, a model.

**Symptom.** `restore` as root exited 0, and the service's user could not open the new `data/`.

**Cause.** The owner was taken only from an existing data directory.

**Fix.** A missing directory has the owner of its nearest existing ancestor, for `init`, `restore` and `run`.

**Test.** `test_directory_that_root_creates_belongs_to_the_owner_of_its_parent`. The original script passes.

**Cost.** None.
