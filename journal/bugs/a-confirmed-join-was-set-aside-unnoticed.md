# A confirmed join was set aside, and its user stayed joined at home

**How it showed.** Three servers confirmed a join. Then they heard that its inviter had been banned, and [set it aside](a-join-that-was-set-aside-counted-as-confirmed.md). Its user stayed joined at home, alone.

**The cause.** A join is watched only until it is confirmed, and again when a peer [refuses us its heads](a-ban-whose-parent-we-missed-never-counted.md). But a Wade server answers a removed one with the heads
that show why it is out. Those did not show it to us, since we never set our own join aside.

**The fix.** That answer now says `is_caller_out`. If we have its heads and still count a user in, our join is in doubt again, as after a refusal. The same word tells a denial from a mere refusal of a template
under a join rule that admits nobody.

**The tests.** `a_user_whose_confirmed_join_is_set_aside_does_not_stay_joined_at_home` and `a_user_whose_confirmed_join_is_set_aside_is_out_though_they_made_the_room_admit_nobody`.

**The cost.** One optional field in an extension, which an older build does not send. As with any join that was confirmed once, the user leaves only after four minutes, and on the word of a server that could have kicked them.
