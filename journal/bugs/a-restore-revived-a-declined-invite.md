# A restore revived a declined invite

**Found by** a model testing backups.

**How it showed.** An invite came and was declined after the backup, while another of our users was in the room. The restore showed it again.

**The cause.** The ledger had the invite, but not an end that went through the room's graph.

**The fix.** It notes that end too, without its reason.

**Tests.** `an_invite_that_was_declined_while_we_were_in_the_room_stays_so`.
