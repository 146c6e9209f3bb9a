# A client with one correct address got `permission_denied`

**Found by** the tester of the operator's tools, a model.

**Symptom.** Most monitors were replaced under new names at their old addresses. With the earlier file, 40 of 40 commands failed when
the remaining monitors answered 100 ms late.

**Cause.** Another name at a monitor's address counted as a refusal of the client, and a majority of refusals ended every request at once.

**Fix.** Another name of the same authority is no refusal. A majority of real refusals, such as those of another cluster at reused
addresses, ends the requests early only once a monitor has sent the member list, or every other connection has failed. Otherwise
they end at their timeout, with the same error. `get_monitor_statuses` first takes a new member list, and then counts refusals.

**Test.** `RequestRouterTest.OneSlowCorrectAddressSufficesBesideReusedAddresses`.

**Cost.** A refused certificate is reported later if one monitor neither answers nor refuses the connection.
