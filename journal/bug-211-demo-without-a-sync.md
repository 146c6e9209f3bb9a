# Bug 211: the demo's wiped monitor could copy a log, which left P5 untested

## How it showed

`test_installed_package` failed now and then with "P5 was not tested". With the wipe moved to 0.5 s, release 0.4.0 had 0 syncs.

## Cause

`retained_log_mib` is not a bound. After a monitor's first recovery, its peers keep their whole logs for 5 s, and a new leader keeps
its log for a follower at index 0. A recovering monitor prefers any untrimmed log to a sync. So the result depended on how long the
cold start took, and on whether the wipe hit the leader.

## Options

| Option | Result |
| --- | --- |
| Wipe at 6 s | Still a race against a timer of the monitors |
| Set `max_retained_log_mib`, which overrides every peer's request | Removes both causes. A trim still waits for a flush of the store |
| That, and wait after the preload until every monitor reports a trimmed log | Chosen: the load starts only when no log can serve an empty disk |

## Test

`BenchTest.MonitorThatIsWipedAtOnceSyncsIfNoLogCanHoldThePreload` wipes the leader at 0 s. Without `max_retained_log_mib`, it has 0 syncs.
