# A join that cited a deeper invite was hidden in history

**Found by** the simulator, in seed 107001297 at `74815e76`, and then shown on a real server with honest peers.

**How it showed.** A lagging server put its user's join on old heads, and cited a second invite that was deeper. A later joiner's history lacked that join and the user's message, for good.

**The cause.** States were worked out parents first, so the join was judged before its invite. That was then estimated by its depth, at which the user seemed joined, and the refusal passed for an exact verdict on the join.

**The fix.** Auth events come first, as parents do. An estimate against a cited event is never part of an exact verdict: the state before that event is asked for, and a replay of the whole history plays its branch first.

**The tests.** `a_join_that_cites_a_deeper_invite_is_shown_with_its_message_in_a_short_history` and `a_join_that_cites_a_deeper_invite_is_shown_with_its_message_across_pages`.

**The cost.** One more request for a state, where an event cites another from a different page that an estimate forbids. It was so already for a cited event's own auth events.
