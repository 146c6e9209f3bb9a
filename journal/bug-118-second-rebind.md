# A second rebind closed the previous port at once

**Found by** the tester of the network, a model.

**Symptom.** After a rebind and a failed one, the first port refused dials.

**Cause.** There was one replaced listener, which was closed first in case it held the requested port.

**Fix.** Each replaced listener has its own deadline, and one on the requested port becomes the primary again.

**Test.** `ConnectorTest.LaterRebindsKeepAnEarlierPortWhetherTheyFailOrSucceed`.
