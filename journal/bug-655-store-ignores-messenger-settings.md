# A `ClusterClient`'s store ignores `[messenger]`

Found by a tester of 0.5.0, a model. With `max_message_mib = 1`, it wrote and read 2 MiB.

## Cause

The monitors' messenger got none of the limits and timeouts.

## Fix

It gets them. That messenger also carries the map, which a low limit would stop. So if the limits are too low for the largest map, the messenger keeps
the default queues, and the router applies the configured message sizes to the store's requests and responses.

## Test

`ClientCallbackTest.MessageLimitOfAClusterClientAppliesToItsStoreAndNotToItsMap`.

## Cost

A client with low limits can no longer read or write larger values through `get_monitor_client`.
