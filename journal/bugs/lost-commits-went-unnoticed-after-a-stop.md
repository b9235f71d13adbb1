# Lost commits went unnoticed after a stop

**How it showed.** PostgreSQL went back in time while Wade was stopped. The server then handed out a one-time key again, and signed at once.

**The cause.** Only the memory of a running process knew how far the database had come.

**The fix.** The active process notes its last commit in its data folder. A start that does not find that commit goes on as after `wade restored`.

**The test.** `no_key_is_given_twice_though_every_process_ended_before_the_loss`.

**The cost.** One small write after each commit, which is neither synced nor waited for. So a crash can leave the very last commits out of the note.
If the folder is lost too, nothing on our side knows of them, and it is an old disk like any other.
