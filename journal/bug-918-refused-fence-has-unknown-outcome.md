# Bug 918: concurrent fences at the blocklist's limit got `outcome_unknown`

**Symptom.** 64 to 77 of 84 refused calls returned `outcome_unknown` instead of `resource_exhausted`.

**Cause.** Concurrent calls pass their first request together, and meet the limit in their second. No epoch records a refusal, so `MapCaller` assumed that another copy of any refused
second request could still apply. That also hid `fenced`, `not_found` and `permission_denied`.

**Fix.** The router already counts a request's undecided attempts for the store's writes. It now handles the map's refusals too, so the outcome is unknown only if such an attempt exists.

**Test.** `RequestRouterTest.RefusedMapChangeHasAnUnknownOutcomeOnlyAfterAnUndecidedAttempt`.
