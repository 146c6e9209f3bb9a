# Without a leader, each idle watcher sent 50 requests a second

Found by a tester of 0.5.0, a model.

## Cause

The search for a leader had a constant delay of 10 ms.

## Fix

While only watches are pending, the delay is a twentieth of the search's age, up to 500 ms. Any other request restores 10 ms. After 20 s, a watcher sends 2 requests a second.

A local read of a watch also lowered the router's count of watches, which it had never raised.

## Test

`RequestRouterTest.WatcherProbesLessOftenAsAnOutageLasts`.

## Cost

After a long outage, a watch continues up to about 0.5 s later.
