# The saved directory hides correct `[[monitors]]` tables

Found by a tester of 0.5.0, a model. A client that had run before the monitors were replaced or moved never connected again, although its file was
correct.

## Cause

A learned list replaced the configured one, and only a later edit brought a table back.

## Fix

While no monitor is reachable, a process tries one differing table every 2 s, only to get a directory. An earlier list from such a monitor removes it
again.

| Option (argued) | Outcome |
| --- | --- |
| Merge both lists at each start | A running process stays cut off, and one name cannot have two addresses |
| Switch to all configured tables at once | With an outdated file, half of the reconnections after an outage are 2 s late, which ends short leases |
| Keep a fallback that answers | Removed monitors on old disks could form a majority, and serve the client |

## Test

`MonitorAddressTest.ConfiguredMonitorIsDialedIfTheSavedOnesAreGone`, and
`ClusterDirectoryTest.FallbackJoinsTheListOnlyDuringAnOutageAndUntilADirectoryArrives`.

## Cost

During an outage of over 2 s, one monitor at a time may be dialed at an outdated address. A dial that hangs at the old address delays the fallback
until its timeout.
