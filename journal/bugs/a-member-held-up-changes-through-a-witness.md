# A member held up every change through a witness

**Found by** a tester of [the wait for a backlog](../being-behind.md).

**How it showed.** A mere member gave a witness messages with invented parents, denied those to the witness, and did not answer our server. Three changes of the topic in a row got 503, each after 55 s.

**The cause.** The witness gave up each parent at once, and built on its child. We awaited the silent author for a minute, in case it was restarting. So we were always a minute behind, which is longer than a change waits.

**The fix.** While the room is behind a witness, a witness's denial stands for that of the author. A round of the other members is still asked first. To give up early changes no state in the end, since a parent that comes is counted then.
To let changes go on instead would have signed them without the witness's latest events, and left its messages a minute late.

**The test.** `a_members_invented_parent_holds_up_no_change_though_a_witness_builds_on_its_child`.

**The cost.** Behind a backlog, a parent that only a restarting server has is given up after seconds, and its descendants are authorized again when it comes. Such a member can still make each change take those seconds.
A plain witness is asked for a list of the state before a parent is given up, and only twice a minute, so there it can be half a minute.
