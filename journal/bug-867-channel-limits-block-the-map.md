# Bug 867: a `ClusterClient` with a small channel 1 never got the map

**Found by** a tester of the client library, a model. The fix of [bug 655](bug-655-store-ignores-messenger-settings.md) caused it, so no release has it.

**Cause.** The monitors' messenger kept the application's limits if channel 0 fitted the map. With `channel_max_message_mib = [64, 0]`, the directory on channel 1 did not fit.

**Fix.** It keeps them only if both channels fit.

**Test.** `ClientCallbackTest.ClusterClientWithoutPayloadsOnTheChannelOfTheDirectoryGetsTheMap`.

**Cost.** None.
