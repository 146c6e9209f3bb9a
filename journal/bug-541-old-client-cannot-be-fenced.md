# Bug 541: a client of release 0.4.0 could not be fenced

## Cause

Its peer name is `NAME#INSTANCE`, without a process number. So `get_peer_client_id` was empty, and no entry could name it.

## Fix

All such clients of one certificate name have the ID `NAME@0000000000000000`. Release 0.5.0 never draws the number 0, so that entry leaves upgraded clients of the name alone.

A finer ID is impossible. Release 0.4.0 seeds the instance separately for each peer, and sends nothing else that identifies its process.

The monitors answer such a client with `permission_denied`. It does not know the code `FENCED`, would retry until its timeout, and would then report `outcome_unknown`.

Rejected: letting every entry of a name also fence that name's old clients. During an upgrade, one takeover would then stop all of a tenant's old clients for an hour.

`test_clients_of_the_previous_release_are_fenced_by_their_shared_id` uses the command of release 0.4.0 as the client.
