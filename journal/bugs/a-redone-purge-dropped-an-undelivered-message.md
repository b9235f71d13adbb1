# A redone purge dropped an undelivered message

**Found by** a tester.

**How it showed.** A user spoke while the room's other server was off. The operator made a backup, purged the room, and restored the backup. The message never arrived.

**The cause.** The note by which [a purged room is kept until it has delivered](a-purge-dropped-a-confirmed-message.md) was lost with the database, and the ledger had only the purge.

**The fix.** The ledger notes that a purge awaits delivery. A restore then keeps the room until some server has the last event in the copy's outbox. A forced purge outdates that entry.
The copy is from before our users left, so each start counts them out of a purged room that still has them, and their leaves are signed again.

**The test.** `a_purge_that_is_redone_first_delivers_a_message_that_no_other_server_has`.

**The cost.** One query at each start. Such a room takes a later restart to go, even if the message was delivered in the lost time.
