# Bug 91: aligned payloads use up to twice the counted memory (open)

Found by the tester of overload, a model: 1,525 MiB resident for 770 MiB in the inbox, with payloads of 4,100 bytes and an alignment of 4,096.

**Cause.** The pool rounds each buffer up to the alignment, and the inbox charges only its size.

Not attempted. The sender spends credit by the unpadded size, so charging the padding needs a negotiated cost, or a debt that lowers later grants.

`AlignmentKnownIssueTest` is its expected failure.
