# Bug 897: the guide's `take_over` discards the fence's epoch

Found by a tester, a model, by reading. The function is new in this release.

**Symptom.** A program that copies it has no `min_map_epoch` to send. A daemon whose map is late could then serve the new holder before it has fenced the old one. No run showed that.

**Fix.** It returns the map's epoch after the fence. The result of `blocklist_client` would not suffice, because a repetition after a timeout finds its own ID stored, and fences nobody.

**Test.** `test_take_over_returns_an_epoch_that_has_the_fence` runs the guide's text, and fails with the earlier one.
