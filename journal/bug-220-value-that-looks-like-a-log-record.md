# A client's value could make every monitor quarantine its disk

**Found** by reading, while the search for the next write after damage was designed.

**Symptom.** A value contains a valid record header for a later segment number and for the offset at which the value is stored. Its segment is trimmed and reused under that number. The next start finds the header
after the log's end, and takes it for a write that follows corruption.

**Cause.** A header is protected by a checksum, which anyone can compute, and the old contents of a reused segment were searched.

**Fix.** A seal ends its segment, so nothing after it is a sign of a lost write. A complete write after damage is loaded only if it has the log's directory ID, which each write now carries and no client learns. Otherwise
the repair would have turned this bug into a way to add entries. Writes of format 5 or earlier are recognized by their write IDs.

**What remains.** If power fails during the write that carries such a value, or in that reused segment, no seal ends the log, and the monitor abstains until it has caught up. It loses nothing.

**Tests.** `EmbeddedRecordTest.*`.
