# The compact map

## Problem

Three costs grew with the square of the cluster. At 10,000 daemons and 15,000 clients, release 0.4.0 sent 1.8 GB for a mark-down of 5%, and the last client
learned of it after up to 3.7 s. Each process held 738 bytes for each daemon. Each epoch made every daemon hash all names.

## Design

Rows are ordered by the hash of the name. That one order gives the index on the wire, a binary search, and the ring of neighbors. Only the subscribers' format
changed: the log and the store keep whole records, so no disk format or feature version was needed.

| Option | Why not |
| --- | --- |
| An index that the leader assigns at the first boot (not built) | It must be stored, and invented for the entries of older disks |
| Compressing whole records (not built) | Each process would still decode every record, and each daemon would link another library |
| A smaller `MapEntry` for everyone (not built) | The detectors hold pointers to entries. Decoding an entry on first use keeps them unchanged |
| Four columns for each change of state (not built) | About 5 bytes for each change, or 125 MB for the mark-down. Groups with one state take about 1 |

## Measurements

`seqlink-map-benchmark`, with 10,000 daemons and 15,000 clients, on a 32-core AMD EPYC virtual machine that was compiling. One run for each row, with three
mark-downs in each. The 0.4.0 row is from an earlier generator with the same design.

| Variant | CPUs | Boot, s | Slowest write in it, ms | Mark-down: MB | Until every client knows, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 6 | Over 60 | 2,300 | 1,800 | 800 to 3,700 | 649 |
| Compact updates alone | 6 | 20.1 | 520 | 29 to 33 | 159 to 195 | 139 to 215 |
| And sends outside the mutex, with the new handshake admission | 6 | 16.7 | 559 | 32 to 33 | 206 to 267 | 134 to 222 |
| Compact updates alone | 16 | 3.2 | 142 | 31 to 34 | 90 to 93 | 42 to 116 |
| And sends outside the mutex, with the new handshake admission | 16 | 3.7 | 205 | 29 to 31 | 106 to 129 | 52 to 76 |

A client's heap is 121 bytes for each daemon. The rows alone could not reach that: the messenger's address book had a tree node of about 160 bytes for each daemon, so it now
looks a peer up in the map when it creates the link.

## Wrong guesses

**That the map's bytes limited the boot.** They halved, and the boot only went from 22-30 s to 20 s. In a later profile, both halves of the CPUs are saturated, and
handshakes take about half of each. The generator's three CPUs alone need about 9 s for their side of them.

**That sends under the mutex caused the slow writes.** Moving them to two threads lowered the slowest write during a change of a setting from 148 to 83 ms on 6 CPUs, and from 65 to 37 ms
on 16. During a mark-down it changed nothing measurable, and clients learned of it about 40 ms later. The rows differ in other commits too. It was kept because the time under the mutex
no longer includes a system call for each subscriber.

## What remains

The cause of the slow writes in a mark-down was not isolated. The leader still parses statuses and evaluates all daemons under the node's mutex. In the boot, 8% of the monitors' time
was in `MemoryBudget::serve_channel`, which walks the sessions whose updates were refused.
