# Bug 970: a tenant's fence could postpone the verdicts on any daemon

Found by reading. The leader leaves out of an epoch the verdicts and boots of the daemons that an administrator's request names. It refused `names` in the change of a value,
but not in that of the blocklist, which a tenant with a grant can send too. The library never sets the field there.

**Fix.** Every request that a grant allows must have no names. **Test.** `FenceEpochsTest.FenceThatNamesADaemonIsRefused`.
