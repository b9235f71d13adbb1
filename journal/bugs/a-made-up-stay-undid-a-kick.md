# A made-up stay undid a kick

**How it showed.** A kicked user signed a join and a message on old parents, and we hid the message. Then they knocked, or declined an invite, citing that stay. The message appeared in `/messages`.

**The cause.** We went by [what their member events cite](a-return-showed-a-message-that-evaded-a-mute.md#a-stay-that-is-made-up), which they choose. A knock can even leave out the kick.

**The fix.** If a removal kept them out when the message came, they must now be joined or invited, or the room be public. To find the removal behind their own knocks and leaves, we look at
the state that was in force when each of those came, which its row has.

**The tests.** `a_kicked_users_message_stays_hidden_though_his_knock_cites_a_stay_on_old_parents`, `a_kicked_users_message_stays_hidden_though_he_hides_the_kick_behind_knocks` and `a_kicked_users_message_stays_hidden_though_he_declines_an_invite_by_citing_a_made_up_stay`.

**The cost.** In a room that is not public, a kicked user's true message stays hidden if their new invite had lost when it came, and counts again only after they have left.

**What is left.** A knock that we have no row for, or that came before the kick and outlasts it, still hides the kick (`a_kicked_users_message_stays_hidden_though_an_earlier_knock_outlasts_the_kick`).
