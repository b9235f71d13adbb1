# A deceived resident let a banned user in

**How it showed.** In the simulator (203907, 312188), a server joined through a liar that hid a ban. It then let the banned user join, and gave their server the room's messages. In 312360 it
missed a stricter history visibility, and gave a newcomer what was said under it.

**The cause.** A state counts as full before a plain or slow witness has been heard, because a correction is safe at any time. That holds for what we show, and not for what we give away.

**The fix.** After a join, a room *awaits its witnesses* until each has been heard on the state, or the history has settled it, and for two minutes at most. That is on disk. Meanwhile:

- No new server is let in. Its `make_join` or `send_join` has the witnesses asked at once, plain ones too, and waits 2 s for them. Then it gets the 404 of a server that is still joining.
- A message goes only to the servers that had a member when it was sent. From the others it is withheld, not redacted, and repair looks at it again.

**The tests.** `a_plain_witness_is_heard_before_we_let_in_a_user_whose_ban_the_resident_hid`, `no_server_is_let_in_while_a_witness_is_silent_though_we_restart` and
`no_history_is_shared_with_a_later_server_until_the_witnesses_are_heard`.

**The cost.** If a witness is silent, or is dead in a room whose history is too long to fetch, we are no resident for two minutes after our state is full. A restart within them begins them again.
With a plain witness, later servers get no history from us for 30 s, unless one asks to join.

**What is left.** After the two minutes the lie stands, until a witness is heard. And a liar can pass off a server that has left as a member, which is then sent what is said. Only
silence until the witnesses are heard would prevent that, and the liar is sent those messages itself.
