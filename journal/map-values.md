# Values, history and removal in the map

## Problem

A block service kept its placement table in the store. Its daemons saw a new table before the mark-down that it answered in 20 of 20 trials, and merged updates hid
18 to 20 of 20 brief mark-downs. Retired names also stayed in every list permanently.

## Decisions

None of the rejected options was built, so they have no figures.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where a value lives | A record of its own in the epoch's command | In the cluster record: each change would resend all values, and void that epoch's verdicts |
| How a subscriber learns of a deletion | An update that spans one lists the remaining keys, of which there are at most 128 | Tombstones grow without a bound, or need a fallback to the whole map |
| A condition that fails in the second request | It records nothing, because it can never hold again | Recording it creates an epoch, which fails the other writers' conditions on the epoch |
| Two changes of one key in one proposal | The second waits for the next epoch | Both would have one `epoch`, so a condition could not tell them apart |
| Where a daemon reads history | From its monitor, on the session that it has | A local copy needs every epoch sent unmerged to everyone |
| What `remove` does | It hides the record, which keeps its incarnation | Deleting it lets a later peer accept the old process. One floor for all unknown names would also refuse peers that are not in the map |

"The key must not exist" is the one condition that can hold again, after a deletion. So it also fails if the key was deleted since the call's first request. Otherwise a delayed copy could apply
after the caller was told that it had not. A refusal of the second request for a limit or a grant has no such rule, so the client reports `outcome_unknown`.

## Costs

A removed name still takes a row of 96 bytes in each process. The monitors keep 500 commands in memory, which is 128 MiB if each holds the largest value.
