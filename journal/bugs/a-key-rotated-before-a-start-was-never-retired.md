# A key that was rotated before a start was never retired

**Found by** a model testing the operator's tools.

**How it showed.** After an import or a restore, `wade rotate-key` left our own past unverifiable.

**The cause.** Only a start recorded the public half of the key in use.

**The fix.** The import and the restore record it. So does the rotation before it replaces the key, and it records the data folder's too if that differs. It therefore refuses an unfinished import and a malformed key file.

**Test.** `a_key_that_is_rotated_before_the_first_start_after_a_restore_is_retired` and `a_rotation_on_an_old_dump_retires_its_key_and_that_of_the_data_folder`.
