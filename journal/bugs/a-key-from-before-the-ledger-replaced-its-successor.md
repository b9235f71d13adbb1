# A key from before the ledger replaced its successor

**Found by** a model testing the operator's fixes.

**How it showed.** A backup's key, which had been retired before the ledger began, signed again after a restore.

**The cause.** Only a key that the ledger listed was taken to have been replaced.

**The fix.** A key that the database knows is also replaced if the database lacks the ledger's last key. That can cost a needless rotation, if the operator has just made one.

**The test.** The story `a_key_from_before_the_ledger_does_not_replace_its_successor`.
