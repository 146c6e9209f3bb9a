# Bug 376: large messages got one read in each poll

Decrypting into the payload took a fragment's bytes out of `OpenedRecord::frames`. `PeerLink::receive_frames` counted only those, so no connection was ever
receiving bulk. A loop that was behind then read a large message once in each poll, instead of giving it half of its time. No release had this.

It now counts the placed fragment too. `BulkReadTest.HeavierChannelWithLargeMessagesGetsMoreDispatches` found it. The bulk figures of bulk-transfer.md predate the fix.
