# A deceived resident let a banned user in

**How it showed.** In the simulator (203907, 312188), a server joined through a liar that hid a ban. It then let the banned user join, and gave their server the room's messages. In 312360 it
missed a stricter history visibility, and gave a newcomer what was said under it.

**The cause.** A state counts as full before a plain or slow witness has been heard, because a correction is safe at any time. That holds for what we show, and not for what we give away.

**The fix.** After a join, a room *awaits its witnesses* until each has been heard on the state, or the history has settled it, and for two minutes at most. That is on disk. Meanwhile:

- No new server is let in. Its `make_join` or `send_join` has the witnesses asked at once, plain ones too, and waits 2 s for them. Then it gets the 404 of a server that is still joining.
  A mere member that is being heard gives way to the witnesses then, and after 30 s in any case. After half a second the resident is asked for the history too, if that is short.
- A message goes only to the servers that had a member when it was sent. From the others it is withheld, not redacted, and repair looks at it again.
  A `/backfill` whose page would lack one is refused as under partial state, which means "not yet".

The first version had three holes. One silent member kept the room closed for 90 s, since servers are heard one at a time. So did a silent witness where the history was short.
And a later server took the messages that a page lacked for lost, and in the end stored them before the room's first events.

**The tests.** `a_plain_witness_is_heard_before_we_let_in_a_user_whose_ban_the_resident_hid`, `no_server_is_let_in_while_a_witness_is_silent_though_we_restart` and
`no_history_is_shared_with_a_later_server_until_the_witnesses_are_heard`. For the holes, `a_silent_member_does_not_keep_the_witness_from_being_heard`,
`a_short_history_stands_in_for_a_silent_witness` and `a_later_server_is_given_no_page_that_lacks_what_awaits_the_witnesses`.

**The cost.** If a witness is dead, silent or will not tell the state, and the history is too long to fetch or is not served, joins through us get 404 for two minutes after our state is full
(`a_dead_witness_does_not_keep_a_new_room_closed`). Later servers get no history from us for as long, and a restart begins the two minutes again. A witness that needs over 2 s costs a joiner a try.
With a plain witness that answers, later servers get no history for 30 s, or for a minute beside a silent member, unless a server asks to join.

**What is left.** After the two minutes the lie stands, until a witness is heard. And a liar can pass off a server that has left as a member, which is then sent what is said. Only
silence until the witnesses are heard would prevent that, and the liar is sent those messages itself.

A backfilled message has no state, so it is withheld from old members too. In `wild` (seed 9707) that outlasts the audit, and counts against `saved` though the message is held.
We tried giving it to a server whose join seems older than the message. But for the servers that were there before us only the join's own depth and time say so. A resident that had
backdated its join and hidden a stricter setting could then read what we fetch back of an earlier stay, and did so in the story `a_liar_cannot_read_what_we_fetch_back`. So we took that out again.
