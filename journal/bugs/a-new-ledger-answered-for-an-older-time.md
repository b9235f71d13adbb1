# A new ledger was trusted for the time before it

**Found by** a tester.

**How it showed.** After a start on an empty disk, or a restore of an older backup, a restore revived ended sessions. The command could also name a folder that was not the ledger in use.

**The cause.** Any note of a last commit made a ledger trusted. The command printed the first place that a ledger may have.

**The fix.** A ledger answers only for a copy all of whose entries it has, and one entry ends every earlier session. The command prints the start's own plan. See [one order](../one-order-for-a-restore.md).

**The test.** `a_ledger_that_began_on_an_empty_disk_does_not_answer_for_a_backup`, `a_ledger_that_began_on_one_backup_does_not_answer_for_a_newer_one` and `a_command_names_the_ledger_that_it_has_found`.

**The cost.** None that shows.
