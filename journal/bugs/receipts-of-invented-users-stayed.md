# Receipts of invented users stayed

**How it showed.** While a room's state was partial, a member could store any number of receipts for users that it made up. Clients were shown them for good.

**The cause.** A partial state may omit any user, so it was enough that their server was in the room. Nothing looked at them again.

**The fix.** When the state becomes full, or we leave before that, other servers' users whom the state lacks or bans lose their receipts (`receipts/unconfirmed.rs`). A field of the room has that done after a restart too.
Until then a server may name 20,000 such users in a room. A transaction with more is refused with 429. There is no total, with which a few names could hold up an honest server's queue.
Nor does the share shrink in a full room, as it did at first: five names could then cut everybody's to 1,000, which a large server's true readers can exceed.

**The tests.** `receipts_of_invented_users_are_gone_once_the_state_is_full`, `a_server_that_invents_too_many_readers_is_refused_until_the_state_is_full`, `servers_that_use_up_their_shares_take_nothing_from_another`.

**The cost.** A server over its share waits for our full state, and so does all that it has queued for us behind that transaction, in any room. Each further name that joins has a share of its own. The count is in memory, so a restart renews the share. A client that was shown such a receipt keeps it, since nothing in a sync takes one back.
Receipts that an older build has stored stay until the room next has partial state.
