# A purge dropped a confirmed message

**Found by** a review, and shown by a tester.

**How it showed.** A user spoke while the room's other server was off. The operator purged the room and restarted. The message never arrived, and nothing had warned.

**The cause.** The next start dropped the room with its outbox. Only leaves were made again.

**The fix.** The purge notes the last event in the outbox that is not a user's own join or leave. A start leaves the room closed but loaded while no server has taken that, so delivery goes on. One server is enough, since the others fetch it from there, and to wait for all would keep any large room for ever. To refuse the purge instead would have left an abusive room readable. `--force` gives the message up.

**The test.** `a_purged_room_is_erased_only_once_another_server_has_our_last_message`. `a_plain_server_that_was_away_during_a_purge_is_told_of_the_leaves` had relied on the loss, and now forces its purge.

**The cost.** Such a room takes a later restart to go. A purge that follows a message takes about a second more, and five if nobody takes it.
