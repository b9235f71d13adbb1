# A repeated upload gave out a one-time key twice after a restore

**Found by** a tester.

**How it showed.** An upload's answer was lost, its key was claimed, and the server was restored. The client repeated the upload, and a second user got the same key.

**The cause.** The restore deleted the keys, and so forgot having had them.

**The fix.** They count as claimed. A key that was uploaded only after the copy is still unknown.

**The test.** `a_restored_backup_gives_no_key_again_and_has_peers_fetch_the_devices_anew`.

**The cost.** A restore reads every one-time key, 10,000 to a commit, where it made one statement.
