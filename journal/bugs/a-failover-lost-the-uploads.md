# A failover lost the uploads

**How it showed.** After a standby on PostgreSQL took over, every upload gave 404. The guide said that the database holds everything.

**The cause.** Each process has a media folder of its own unless `media.dir` says otherwise, and nothing checked that.

**The fix.** A process looks for the newest upload and a sample of others when it becomes active, and a standby every ten seconds. It exits if the
newest or most are missing. We look for the files, and not for an ID in the folder, because an old copy of the folder would have the ID too.
`media.lost_until` is for uploads that are lost for good. It deletes nothing, so files that turn up are served again.

**The test.** `a_process_that_does_not_share_the_media_folder_neither_stands_by_nor_takes_over`,
`a_server_whose_uploads_are_gone_starts_only_once_the_operator_has_given_them_up`.

**The cost.** A server with the wrong folder is down where it used to run without its files. So is one whose newest upload was removed by hand,
until the operator says so. A standby with its own folder runs until the first upload.
