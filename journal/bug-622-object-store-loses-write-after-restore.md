# Bug 622: after a restore, the object store acknowledged writes that no daemon stored

**Found by** a tester of 0.5.0.

**Cause.** A version began with a count of the lock's holders, which was a key's value, so a restore lowered it. A daemon ignored the lower version, and still replied.

**Fix.** A version begins with the fencing token, which a restore does not lower. A daemon rejects a write with `fenced` if it has stored a higher token.
Raising the count to the highest one on a majority was not built: an unacknowledged write on the minority could still have a higher one, and a repair would then spread it.

**Format.** An object's file has the token after its number, which bit 63 announces. The files of 0.5.0 have no token, and precede every new write.

**Test.** `write_after_restore` in `test_object_store_outages.py`. `test_object_store_repairs_an_outdated_object_after_a_restart` reads and writes the earlier files.
