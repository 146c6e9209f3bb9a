# Bug 533: a bad sector stopped the monitor

Only the disk verification counted `EIO` as damage. Any other read of that sector ended the process, and so did each later start, although the other monitors had a copy.

**Fix.** A read that fails with `EIO` is damage, like a failed checksum, so the usual [repair](disk-repair.md) follows and archives the old files. A start reads each log segment and superblock around the pages that fail twice.
An unreadable page behind the last readable write is a lost end of the log, never a torn write, so that disk abstains and the file is not rewritten. A failed write or `fdatasync` still stops the monitor.

**Cost.** An outage of the whole device that ends between a start's reads and its writes causes a needless repair. Nothing is deleted by it, but an only monitor can then need `reinstate`.

**Tests.** `BadSectorTest` replaces `pread` for one page of a segment, a table and the superblock. No real device was used.
