# A made-up state reads around its seal

After a rejoin of a private room, what we held is sealed until the new state is confirmed
([the first bug](a-made-up-state-opens-a-room-that-we-left.md)). There were four ways around that.

- **A true join followed.** It lifted the seal for everybody, and the members of the made-up state then read
  the true history as former members. A seal that outlasts a participation is now kept, and opens only to
  those who are in the room from the confirmed one on. Test: `a_made_up_state_opens_nothing_once_a_true_join_has_followed`.
- **We fetched for them.** The false join cited a true event that we lacked, and the true room served it to us
  as former members. A seal now also covers what is no deeper than our last heads and older than the rejoin.
  Test: `a_made_up_state_cannot_have_us_fetch_the_true_history_for_its_members`.
- **`/members?at=`** did not ask the seal. It now shares one function with every other read.
  Test: `a_made_up_state_opens_nothing_of_a_room_that_we_have_left`.
- **A user whom the true join dropped** counted as having left *after* it, and so read the true state and all
  shared history. If the last state was in doubt, they now leave where it ended.
  Test: `the_user_of_an_overturned_join_reads_nothing_from_before_the_true_join`.

**Cost.** Until a rejoin is confirmed, its new members are not shown older history that we fetch either. A user
who left under partial state is refused `/state` if that participation never turned full.

**A fifth way.** An event with one true and one made-up parent merged the two states, which showed the made-up members the name, topic
and members as we left them. Until the seal is lifted, no state is now derived from a sealed one, and no sealed event is a head. The state
before such an event is asked of a peer, as across a gap. Test: `a_made_up_state_learns_nothing_by_a_merge_with_the_true_one`.
