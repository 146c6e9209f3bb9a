# A callback ran inside the call of another request

**Found by** the tester of histories, a model.

**Symptom.** Under overload, 1,048 to 1,529 callbacks of earlier requests ran inside `put_value_async`. A caller that holds a mutex
there deadlocks.

**Cause.** Each call sends queued requests, and that step failed those that were too near their deadlines.

**Fix.** The step only sets them aside, and the client's next tick fails them. No other completion arises in a call but its own.

**Test.** `RequestRouterTest.CallRunsNoCallbackOfAnotherRequest`.

**Cost.** Such a request fails up to 10 ms later.

A suspicion of the same review also held: a list's `limit` above 10,000 was reduced, although the header promises
`invalid_argument`. The client now refuses it (`RequestRouterTest.ListLimitAboveThePageLimitIsRefused`).
