# Bug 410: a change of a map value could postpone verdicts

The leader leaves the daemons that an administrator's request names out of that epoch's verdicts, so that the answer shows the requested state.
`CHANGE_VALUE` needs only a grant, and its `names` were ignored but not refused. A client that kept sending such requests with a daemon's name could delay that daemon's
flag, mark-down or boot. The library's own clients never send names, and no release had map values.

**Found by** reading the code. The request is now refused with `invalid_argument`. Test: `AdminRetryTest.ChangeOfAValueMayNameNoDaemon`.
