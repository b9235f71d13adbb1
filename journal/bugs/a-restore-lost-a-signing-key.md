# A restore lost a signing key

**How it showed.** In three ways.

- `wade restore` into a folder that had another key, as after `wade init`, dropped the backup's without a word. If the backup was made just after `wade rotate-key`, nothing that this key had signed could be verified any more.
- A dump of PostgreSQL from before a rotation brought the stolen key back into use, although the data folder had the new one.
- After a restore from before a rotation, with the new key lost, the server never caught up and did not say why.

**Cause.** One of the two keys was simply ignored.

**Fix.** At a restore the data folder's key signs and the backup's is retired, and the command says so. On PostgreSQL a file with a key that the database has already retired is still ignored.
A backup is not made beside other secrets. Nobody's word counts for our own keys, so a key that is lost altogether must come from the operator:
`wade rotate-key` prints the line for `federation.old_keys`, and the log names that setting when an event in our name has an unknown key.

**Tests.** `a_restore_beside_another_key_says_so_and_retires_that_of_the_backup`, `a_dump_from_before_a_rotation_does_not_bring_the_old_key_back`, `a_server_that_is_restored_to_before_a_rotation_says_what_it_needs_to_catch_up`.

**Cost.** `wade restored` on PostgreSQL, in a folder that `wade init` has made, changes the key.
