# Commands did less than the guide to moderating said

**How it showed.** The quarantine of a room missed edits, inline images and avatars. A muted user's messages could not be redacted, and a
misspelt name was reported as a success. So were a misspelt room of `users redact`, and the quarantine of a misspelt upload.

**Cause.** Only two fields of the timeline were read. The sender of redactions was chosen by membership alone. Nothing looked the user up.

**Fix.** Every `mxc://` in the history and the state counts. Each possible sender is tried in turn. A user with no account and no membership
is not found. Nor is a room that we do not have, or a file of ours that was neither uploaded nor reserved.

**Test.** `the_quarantine_of_a_room_covers_every_way_to_name_a_file`,
`a_muted_users_messages_are_redacted_by_an_admin_and_a_misspelt_name_is_refused`,
`the_quarantine_of_a_misspelt_upload_is_refused_but_not_of_one_that_is_yet_to_come`.

**Cost.** The quarantine of a room also takes its innocent members' avatars. Synapse answers 200 for a misspelt file, and we answer 404.
