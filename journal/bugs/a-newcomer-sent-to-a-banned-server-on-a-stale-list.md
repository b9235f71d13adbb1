# A newcomer sent a private message to a banned server, on a stale resident's word

**Found by** a review.

**How it showed.** The resident had not heard of a ban. The newcomer's first message went to the banned server, before the founder's server had given its list.

**The cause.** The lists were asked for beside the first message, and nothing waited for them. A stale witness's list could also add a server.

**The fix.** In a room that is not open, our messages and settings go only to the witnesses until their lists have come, or until 1.5 s after the request to join. They stay owed to the others.
The witnesses get them at once, since one that is cut off from the resident learns of our join only so. Outside a public room [it takes two lists](servers-that-a-resident-left-out-of-a-private-room-heard-late.md) to add a server.

**The tests.** `only_witnesses_are_sent_a_message_while_a_second_list_is_awaited` and `it_takes_two_witnesses_lists_to_add_a_reader_to_a_private_room`.

**The cost.** A closed room's first message reaches the other servers a round trip later, or up to 1.5 s if a witness is silent.
The wait was at first 2 s from the end of the join. With round trips of 250 ms and a paused moderator, a tester then measured 3.5 to 3.9 s from the request to join, against 0.9 s without any wait.
We blamed the wait, and shortening it changed nothing. Its end had not woken delivery, so the message lay until the room next changed. `a_closed_rooms_first_message_goes_out_though_a_witness_never_gives_its_list` shows that. The same case now takes 1.8 to 2.2 s.
