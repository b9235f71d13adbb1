# A join that was set aside was confirmed by a server that would let its user in anew

**How it showed.** In a restricted room, a join was set aside everywhere because its authoriser had been banned. Its user stayed joined at home, alone.

**The cause.** The others gave us a template, since they would authorise a new join, and they knew the state at the old one. We took that for a confirmation. Only
[a refusal of the template](a-join-that-was-set-aside-counted-as-confirmed.md) made us doubt it.

**The fix.** If a template does not rest on our join, we ask a Wade server whether it [counts us out](a-confirmed-join-was-set-aside-unnoticed.md). If so it denies the join, and the user joins again.

**The test.** `a_user_whose_join_was_set_aside_joins_again_if_the_room_would_let_them`.

**The cost.** One more request to such a server in each round.

**What is left.** A join that was confirmed before it was set aside is not made again, since that would replace a state that we have worked out by a witness's word. If the others would let that user in anew, they stay joined at home
(`a_user_whose_confirmed_join_is_set_aside_is_out_at_home_though_they_could_join_again`).

That has been [mended since](../walking-ancestry.md#what-followed-from-it).
