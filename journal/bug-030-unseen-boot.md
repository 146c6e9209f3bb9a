# Bug 30: a daemon that has not seen its own boot undoes its retirement, or retires its replacement

Found by the tester of membership leads, a model.

## How it showed

A daemon's link failed between the commit of its boot and the map update. After a `retire`, or the boot of a replacement, it was up again
within 0.5 s of the link's return.

## Cause

A booting agent took every entry at or above its incarnation for an old disk or a slow clock.

## Fix

The entry says whether a boot is over:

- Retired with the agent's own incarnation and nonce: the boot ends with that cause.
- Listed in the new field `superseded_boots`: it ends with the cause `boot`. The leader lists the last four boots that another process has
  replaced.
- The leader also lists, and does not accept, a boot that began over 3 s before that of the entry's process, unless that process has ended.
  Each status carries its boot's age, so the leader compares durations on its own clock.

Records are stored as the leader encoded them, so the field needs no gate. An earlier release's leader drops it.

## The first attempt

The agent sent `BOOT` only after its first map, and ended if another process's entry later reached its own incarnation. Both scripts passed.
The tester of that fix, a model, found two cases:

- A replacement with a slow clock got its first map from a lagging follower, took the later boot of its dead predecessor for its own
  replacement, and never booted. 0.3.0 boots there.
- A daemon that restarted while it was cut off had no first map, and retired the replacement that the operator had started meanwhile.

Making the first map fresh was rejected by reasoning: a follower serves for a second after each change of the leader, whatever its lag.

## What remains

A boot that has never committed displaces a later one if they began within 3 s, if a new leader gets no status from the later
process in 2.5 s ([bug 132](bug-132-older-boot-follows-the-commit.md)), or if one of the three runs an earlier release. That is what a restart at that moment would do.

## Test

`UnseenBootDoesNotUndoItsRetirement` and `UnseenBootDoesNotRetireTheReplacement` in `boot_test.cc` fail without the fix.
`ReplacementWithAStaleFirstMapBoots` and `ProcessThatWasCutOffSinceItsStartDoesNotRetireALaterOne` are the tester's cases. All four scripts pass.

## Release 0.5.0: the margin of 3 s

The first remainder was real, and no restart would do the same: a process that was cut off at its start retired a replacement that had started 1 s later and had served for a minute.
The margin exists for a dead predecessor whose only status was slow. So it no longer applies once the entry's process has sent a timely status over 6 s after the other's start, which proves that both
have run together. The estimated starts then decide alone, and they are wrong by only the fastest status's time in transit. Test: `ProcessThatWasLongCutOffDoesNotRetireOneThatStartedASecondLater`.

A tester, a model, then showed that a cut of under 6 s still let the earlier process win, in 3 of 7 runs (bug 264). A boot that looks older now waits for that proof, until 8.5 s after its start,
while the entry is up at another address (`ProcessThatWasBrieflyCutOffDoesNotRetireOneThatStartedASecondLater`).

The second remainder is a limit. A new leader gets the boot of a process that started long ago, and no status from the entry's process. That one may be a later replacement that is paused, or a predecessor that
lost power. The leader has the same map and messages in both cases, because ages from different terms share no clock. In the second case the boot must succeed.

[A review](limits-0.5.0.md) refuted that argument.

## A new leader compares wall clocks

| Option | Verdict |
| --- | --- |
| Each follower notes when it applies a boot | Not built. A monitor that has restarted or lags has no such time, and a replay would make every boot look recent |
| Wait for the entry's process whenever the order is unknown | Not built. After a power loss, every daemon with a new port would wait for its predecessor's retirement |
| The entry stores the boot's start on the leader's wall clock | Kept |

A boot that began before the term, at another address, and before that stored time, waits until the entry's process is heard or has ended. Statuses then decide, so a wrong clock refuses nobody. If the new leader's clock is behind, a successor
can wait for its predecessor's retirement, or until it restarts.

**The limit.** The older process still wins if the new leader's clock is ahead by more than the time between the two starts, and the replacement is silent. Assume that clocks are arbitrary, and that all monitors may have rebooted. Run 1: A starts and is cut off,
B starts and boots, the monitors reboot, B is paused, and A's boot arrives with age d. Run 2: B starts and boots, loses power, the monitors stop, A starts, and they reboot d later, on clocks that are behind by the difference. The monitors read the same
disks, clocks and messages. A must boot in run 2. Waiting for B's retirement in both runs is the second option above, and A then still takes the name of a B that stays paused.

Tests: `NewLeaderKeepsASilentReplacementOfAProcessThatWasCutOff`, and one each for a clock that is ahead and behind.

**Review** by another model: the limit holds. With arbitrary clocks and a reboot of every monitor, nothing on the monitors relates A's age to B's start. Only a fact that passes between the two processes could,
and a replacement on another machine has none.
