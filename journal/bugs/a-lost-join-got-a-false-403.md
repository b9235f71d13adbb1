# A lost join got a false 403

**Found by** a model testing backups.

**How it showed.** For up to five minutes after a restore, a member of a room that was younger than the backup was told that she was not in it.

**The cause.** The ledger had her join, but no client's request looked there.

**The fix.** Sending, reading history or state, leaving and purging get 503 until the peers have been asked.

**The cost.** If no peer answers, the 503 lasts for about a day after each start.

**What is left.** `/sync` and `/joined_rooms` lack the room meanwhile.

**Tests.** `a_lost_join_is_answered_with_503_until_a_peer_has_said_whether_it_counts`.
