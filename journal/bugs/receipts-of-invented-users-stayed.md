# Receipts of invented users stayed

**How it showed.** While a room's state was partial, a member could store any number of receipts for users that it made up. Clients were shown them for good.

**The cause.** A partial state may omit any user, so it was enough that their server was in the room. Nothing looked at them again.

**The fix.** When the state becomes full, or we leave before that, other servers' users whom the state lacks or bans lose their receipts (`receipts/unconfirmed.rs`). A field of the room has that done after a restart too.
Until then they [count against the room's share of the disk](many-omitted-readers-held-up-their-server.md).

**The test.** `receipts_of_invented_users_are_gone_once_the_state_is_full`.

**The cost.** A client that was shown such a receipt keeps it, since nothing in a sync takes one back.
Receipts that an older build has stored stay until the room next has partial state.
