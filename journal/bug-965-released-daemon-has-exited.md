# Bug 965: a release marks up a daemon that has exited

**How it showed.** After `daemon hold`, SIGTERM, a start and `daemon release`, the daemon was available for about 20 ms, and only then `connecting`.

**Cause.** The available process was the old one. A held daemon keeps asking to be marked up, and announced its shutdown only while it was up. Its clean
close is no sign of a crash, so its last status counted for 3 s. A release in that time marked it up, and the new process's boot replaced it. Without a
successor, writes would have gone to a dead daemon until it was flagged.

**Fix.** A daemon announces its shutdown also while it is down, and the map then shows the cause `shutdown`.

Reading that code found a second way to be available too early: the mark-up after `daemon down` dropped the flag `connecting` of a daemon that had just booted.
It now keeps it.

**Tests.** `DrainTest.HeldDaemonAnnouncesItsShutdown`, `MapServiceTest.HeldDaemonThatShutsDownIsNotMarkedUpAtItsRelease` and
`DaemonThatIsMarkedUpBeforeItHasConnectedKeepsItsFlag`.
