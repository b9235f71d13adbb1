# Reactions and old dates moved a room in the list

**Found by** a model testing clients.

**How it showed.** A hundred reactions raised a room's `bump_stamp`, and a backdated message lowered it.

**The cause.** The search for a message ended after 100 events and took the newest of any type. The stamp was its sender's date.

**The fix.** The search covers 10,000 events and then takes the oldest. The stamp is no earlier than the dates of the 20 events before the message.

**The tests.** `a_room_is_neither_raised_by_reactions_nor_sunk_by_a_backdated_message`.

**The cost.** A longer search in rooms without messages. No time of arrival is stored, so a backdated message does not raise its room either.
