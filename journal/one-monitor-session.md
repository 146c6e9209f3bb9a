# One monitor session for each client

## Problem

Each `MonitorClient` had a session with every monitor, so five monitors admitted as many clients as one: at most 16,384, and 4,360 under a limit of 20,000 descriptors.
A process that also followed the map had a sixth session, on a third messenger with threads of its own.

## Options

| Option | Verdict |
| --- | --- |
| A session with the leader alone (not built) | The leader would hold all 30,000. Each failover would cost as many handshakes, about a minute of CPU time, while leases wait for their renewals |
| Followers always forward (not built) | Every write of a busy client would take another hop, and large values would cross the monitors' links twice |
| One session with any monitor, which forwards; a busy client also connects to the leader | Kept. It reuses the forwarding for an unreachable leader, which release 0.4.0 also serves |
| Reads of a light client from its own monitor's store (not built) | They would need a timeout for a stalled store, and a large value on a slow link would then be sent twice |

A forwarded get is limited to 64 KiB, so that no large value delays consensus. The refusal makes the client busy, and it asks the leader.
A list or a watch has no such limit, because it would shorten a page. Its large response crosses a link between monitors once, and makes the client busy too.

Administrators keep all their sessions. They are few, they report revocations to each monitor, and they should see each monitor's member list.

## What it costs

- A light client's request takes one more round trip between monitors.
- If its own monitor hangs, it waits 600 ms. Before, only a hung leader delayed it.
- A light client no longer hears from every monitor. If its monitor belongs to a majority that runs on stale disks, it [asks the members that this one has not heard](bug-531-one-session-misses-a-later-list.md).
- The leader counted a tenant's watches by session. It now counts them by client ID, and a follower tells it when a client's session ends.
