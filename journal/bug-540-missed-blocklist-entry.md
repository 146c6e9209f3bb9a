# Bug 540: a daemon that missed a whole blocklist entry never fenced its client

## Cause

A map update merges the epochs that its subscriber lacks. If an entry began and ended among them, the daemon got a removal of an entry that it did not have, and ignored it.
It then had the fence's epoch, served the new holder, and still dispatched what the old one had sent before the fence. `is_fenced` stayed false for the requests that workers held.
No long outage is needed: `unblocklist_client` shortly after the fence, and one paused monitor, suffice.

## Fix

Such a removal now fences the client's existing sessions, and admits its new ones.

A monitor forgets its removals at a restart, and all but the last 1,024. So it stores one more number: the highest epoch that any entry had at its removal. If that is above the daemon's
epoch, the daemon has missed an entry of an unknown client, and resets every client's session. The clients see `peer_closed`, because `fenced` would make innocent ones give up.

| Rejected | Why |
| --- | --- |
| An entry expires only once every daemon has acknowledged it | One daemon that is cut off fills the list. It also does not cover `unblocklist_client` |
| Always reset all clients after a missed entry | A tenant could reset other tenants' sessions by adding and removing its own entries |
| Reset all clients whenever an update has the whole list | Every restart of a monitor would reset the clients of the daemons that are one epoch behind |

## Tests

`FencingTest.DaemonThatMissesAWholeEntryStillFencesTheSessionsOfThatClient` pauses the daemon's monitor. After every update, the cluster simulator checks that each client that was
blocklisted in a skipped epoch is fenced, and that nobody is fenced without such an entry.
