# Bug 662: an example of the guide to leases lacked its grant

**Found by** a tester of 0.5.0.

**Cause.** The guide's grant covers `volume/`, and the example wrote `gateway/a`.

**Fix.** The example's key is under `volume/`.

**Test.** `test_lease_examples_need_only_the_grants_of_their_guide`.
