# A knocker kept reading the topic of a closed room

**Found by** a model testing clients and bridges.

**How it showed.** Each first sync had the present name and topic, after the room had become invite-only.

**The cause.** The stripped state was always made from the current one.

**The fix.** Once the room takes no more knocks, it is made from the state at the knock.

**The test.** `a_knocker_cannot_read_the_new_topic_of_a_closed_room`.
