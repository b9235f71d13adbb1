# An assumed state opened messages from under an older setting

**How it showed.** Just after a join, a user's sync had a late message that had been sent under `joined`, a few events before history was made shared. It took no attacker.

**The cause.** Under partial state the state before a boundary event is assumed to be that at our join, and its setting decided who could read.

**The fix.** If the setting has changed within 2,000 generations of such a message, or is `invited`, only users whom its provisional state has joined may read it. The others get a `limited` sync when its state is known.
And a waiting ban or stricter setting now counts against an early message if it is shallower or dated earlier, since anybody can pull a depth down.
Nor does the assumed setting of such a message open a descendant that is shown early.
Of the few ancestors that are recorded for an early message, those that have most of our users come first, so that messages which crossed a join do not crowd it out (`messages_that_crossed_a_join_do_not_hide_an_early_one_that_follows_it`).

**The tests.** `an_assumed_state_opens_nothing_that_may_be_older_than_its_setting`, `in_a_room_that_was_opened_later_a_message_is_shown_early_only_if_it_follows_a_known_state` and `a_message_without_a_state_is_kept_from_a_user_whose_waiting_ban_seems_newer_by_a_false_depth`.

**The cost.** In such a room a newcomer reads what crossed their join only under full state. What follows the join is not affected.
