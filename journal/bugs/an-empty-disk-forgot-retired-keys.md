# An empty disk forgot retired keys

**Found by** a model testing the operator's tools.

**How it showed.** Our messages from before a rotation did not come back.

**The cause.** Only the new database's own list of keys was read.

**The fix.** A database that began empty takes over the entries and keys of each lost one that had its key, or a key in `federation.old_keys`.

**The test.** The story `history_comes_back_after_a_rotation_and_an_empty_disk`.
