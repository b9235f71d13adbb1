# A restore revived sessions and passwords

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** After a restore, a thief's token and the old password worked again, and the name of a lost account was free. An old data folder signed on its old state while no peer answered.

**The cause.** All that could tell of the lost time was in the data folder.

**The fix.** A ledger beside that folder has the last commit, and each change to an account that must not be undone. Those are synced before they are acknowledged, which costs a login a second sync. They are made again in the commit that notes the restore. Files are named for a database's first run, so a new server in the same place inherits nothing.

Nothing helps if the ledger is lost too: the backup of a server with a logout and of one without are the same bytes. To end every session and password at each restore would lock all users out.

**The test.** `disks::ledger`, and the story `an_old_data_folder_signs_nothing_while_no_peer_answers`. `a_session_that_was_logged_out_stays_so_though_the_ledger_is_lost_too` is expected to fail.
