# A join that had lost long ago was not told of

**Found by** a model that held each bound against ruling 27.

**How it showed.** A server joined on one side of a partition, and the other side closed the room or banned its user. If over 256 events followed there, that server was never told.

**The cause.** Anybody can join on old parents, so after 256 events a join earned no heads. It earned nothing else either.

**The fix.** It is pushed the event that first kept it out: the closing, or the end of the invite that it cites (`outbox/lost_joins.rs`). Until then it could have joined, so that shows it nothing secret.
The present rule or ban would not do, since it may follow later members.

**The tests.** `a_server_whose_join_lost_to_an_earlier_ban_is_shown_why`, which had demanded the silence, and `a_join_that_lost_long_ago_earns_only_the_event_that_first_kept_it_out`.

**What is left.** Only servers that were in the room at that event tell of it. The merge is not shown, and a server whose join is deeper than that event [may need it](a-banned-server-learned-of-later-members.md) to see that it is out.
