# An old data folder missed the ledger's last entry

**Found by** the random orders of restores, on a busy machine.

**How it showed.** A message was redacted, the server was killed at once, and a copy was put back with no command. The text was shown.

**The cause.** Only the ledger's note of the last commit showed such a loss, and that is written after the answer.

**The fix.** Each start also looks whether the database has the ledger's last entry.

**The test.** `an_entry_is_redone_though_the_server_was_killed_before_it_had_noted_that_commit`.

**The cost.** A start reads 64 KiB more, and makes up to three queries.
