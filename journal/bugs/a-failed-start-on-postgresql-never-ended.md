# A start that failed on PostgreSQL never ended

**Found by** a model testing recent fixes.

**How it showed.** With a wrong `server_name`, the process said five times a second that it had lost the right to write, and never gave the real reason.

**The cause.** A failed start releases its lease, and [the check for a lost one](a-start-that-lost-the-lease-ended-the-process.md) could not tell the two apart.

**The fix.** The lease remembers that it was released, unless the release finds that its term was over already.

**Test.** The story `a_start_that_fails_on_postgresql_ends_and_says_why`.
