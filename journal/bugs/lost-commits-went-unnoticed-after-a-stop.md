# Lost commits went unnoticed after a stop

**How it showed.** PostgreSQL went back in time while Wade was stopped. The server then handed out a one-time key again, and signed at once.

**The cause.** Only the memory of a running process knew how far the database had come.

**The fix.** The active process notes its last commit in its data folder. A start that does not find that commit goes on as after `wade restored`.

**The test.** `no_key_is_given_twice_though_every_process_ended_before_the_loss`.

**The cost.** One small write after each commit, which is neither synced nor waited for. So a crash can leave the very last commits out of the note.
If the folder is lost too, nothing on our side knows of them, and it is an old disk like any other.

## When the folder is lost too

A start cannot tell this from a move to a new machine: the database and the empty folder are the same in both. Only those who were answered
know, and they are heard already: [a peer that has our lost events, and a client with a lost token](../lost-disks.md).

We tried to assume the loss, and discard the one-time keys at any start on a folder without a note. That brought no commit back. It took the keys of
every offline device after an import from Synapse, after an upgrade, and at each start of a container whose folder does not last. Other devices then upload more,
until they forget the private halves of keys that are in use. So it harmed those who follow the guide, for the sake of replication that the guide forbids, and we took it out.
`a_key_is_given_twice_if_no_process_and_no_folder_knows_of_the_loss` tests that limit (P7).
