# A restore undid a rotation of the key

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** After a restore from before `wade rotate-key`, the stolen key signed again. The server could not verify its own later events, and sent nothing until the operator stepped in.

**The cause.** Only the lost data folder knew of the later key.

**The fix.** The ledger lists the public half of each key that the server has run with. A start retires those that the database lacks, and replaces a key that had a successor.

**The test.** `with_its_ledger_a_server_that_is_restored_to_before_a_rotation_needs_no_help`.
