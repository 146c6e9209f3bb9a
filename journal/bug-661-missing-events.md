# `events` omitted a restore, the cause of a promotion, and rows of a subject

Found by testers of 0.5.0, which are models.

## Cause

A restore writes its map outside the log. A promotion is the leader's own change of the member list. The filter compared whole subjects, and a daemon's event had no host.

## Fix

A restore stores an event for itself, and one for the daemons that it retires. A promotion is recognized from the previously described list. A daemon's event lists its host,
and a certificate name matches its clients' fences. Events that 0.5.0 wrote have no host.

## Test

`EventsTest.NameTheAdministratorAndSurviveASyncAndARestore`, `MemberEventTest.PromotionNamesItsCauseAndItsMonitor` and
`EventLogTest.SubjectMatchesTheHostOfADaemonAndTheNameOfAFencedClient`.

## Cost

None.
