# The cluster map and the daemon's protocol

Options marked "not built" were rejected by reasoning, with no measurement.

## Keeping a daemon up while its handlers block

Problem: messages from monitors that go through the application's messenger wait behind a blocked handler, so the daemon
would neither follow the map nor learn of its own mark-down.

- A dispatch shard reserved for monitors (not built): it puts a special case into the messenger's sharding.
- A second, client-mode messenger (chosen). It costs its threads and a TLS context, and application messages pay one name
  comparison. The monitors' handshake no longer sees the daemon's incarnation, so the boot carries it, with a nonce.
  The session query still uses the application's messenger, so a stalled daemon answers it late.

## Level-triggered statuses

Boot, mark-up and failure reports as requests to the leader (not built) need retries, leader hints and withdrawal of reports.
Instead a daemon sends its whole state each second to any voter and watches the map. A new leader needs no hand-over.

Wrong guess: that a late status is harmless because the next one replaces it. Sessions are lossless, so a status can arrive
minutes late, and the leader may act before the next. Statuses now echo the monitor's clock. The first seed blamed on this had
another cause (see bugs-cluster.md), but removing the echo does fail the simulation (below).

## Commands hold finished records

Commands such as "mark X down" (not built) make each monitor encode the records, and protobuf encodings are not canonical, so
digests could differ between versions. The leader encodes the records, guarded by the base epoch. That also makes retries
idempotent and a stale leader harmless. As entries are never removed, an update from any epoch is a filter on `changed_epoch`.

## Daemons that nobody reports

Reports from several hosts cannot detect a daemon with no sessions, or any daemon of a one-host cluster.

- Silence toward the monitors alone (not built): marks healthy daemons down when only their path to the monitors fails.
- Each status names a few peers as witnesses (not built): fails when the witnesses have closed their sessions.
- The leader lists unheard daemons, and peers say whether they hear them (chosen). The same field vetoes retirement.

Reporters are discounted by hosts, not by peers: with hosts of 12, 12 and 6 daemons, the loss of the first is "most peers" for
every daemon of the second.

## Does the simulation find bugs?

One rule was removed at a time in a temporary copy. The table gives the first failing seed of 1 to 16,000; CTest runs 1 to
2,000 and replays the later ones in `ReplaysSeedsThatFoundBugs`.

| Rule removed | First failing seed | Scripted tests that fail |
| --- | --- | --- |
| A boot must be above the held incarnation | 6 | 2 |
| The boot nonce is compared | 6 | 2 |
| A mark-up must know the mark-down | 381 | none |
| A peer on another host vetoes retirement | 1,469 | 1 |
| Late reports are dropped (the echo) | 2,142 | none |
| The leader recognizes its own command | 2,892 | none |
| Reports expire | 7,907 | none |
| Discounted reporters do not count | 12,693 | none |
| A peer that hears a daemon keeps it up | none | 1 |

The random checker excuses a `silence` mark-down while network faults reach the monitors, so only a script catches the last one.
