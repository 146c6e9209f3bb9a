# A monitor accepted channel limits with which lists failed

**Found by** the tester of guards, a model.

**Symptom.** With `channel_max_message_mib = [64]`, `kv list` of 300 values of 16 KiB exited with "no quorum".

**Cause.** The start checked only channel 0, and the setting leaves 4 MiB for the others.

**Fix.** The start checks all four channels against the sizes that `fit_channels_to_protocol` sets, and names the channel.

**Test.** `MonitorServiceTest.RefusesChannelLimitsThatCannotCarryTheLargestResponse`.

**Cost.** A monitor with such a setting no longer starts. The minimum is `[34, 8, 33, 21]`.
