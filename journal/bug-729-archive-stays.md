# Bug 729: an archive stayed after a repair

Seed 8004799 of `monitor_simulator --subject damage` failed on 0.5.0.

**Cause.** In the trace, a leader sends entries 42 and 43 to one follower only, and the next leader discards them. That follower is killed between the switch of a sync and its next log write, and its start archives the damaged log. An archive that ends in a discarded write stays by design. The check exempts that case by the last position in the record of the archive, but here that was the position of the new store.

**Fix.** The check reads the entries of the archived log from the disk image, and no longer trusts that record. The product is unchanged.

**Test.** The damage runs of the simulator.
