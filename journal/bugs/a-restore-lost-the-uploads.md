# A restore lost the uploads

**How it showed.** An operator who followed the guide moved the old data folder aside, restored, and had no uploads.

**The cause.** `wade backup` copied only the database and the secrets.

**The fix.** Both commands copy the uploads that the copied database lists, before that gets its name. `--without-uploads` leaves them out.

**The test.** `a_backup_has_the_uploads_and_a_restore_brings_them_back`.

**The cost.** A backup is as much larger and slower as there are uploads.
