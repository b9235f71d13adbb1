# We signed for a stolen key

**How it showed.** A thief made a key document with a key that its owner had retired, and had a moderator's server hand it to us. We passed it on under our own
signature, so whoever takes our word for keys would have believed that key to be in use. Anybody can be a moderator in a room of their own.

**The cause.** A document that [a moderator had signed](a-witnesss-word-on-a-key-died-with-it.md) was kept if we knew each of its keys, whatever it said of their validity.

**The fix.** It must be the owner's latest document that we have, but for its signatures and up to a day more of validity. It is dropped when the owner says something else.

**The test.** `a_moderator_cannot_have_us_sign_what_a_thief_has_made_with_a_stolen_key`.

**The cost.** If a moderator has fetched a document over a day later than we have, we get its signature only after our next fetch.

**What is left.** Three signatures are kept for each server, whatever the room. Three moderators of another room can push out that of one who has died, which is then as if we never had it
(`moderators_of_another_room_do_not_push_out_a_witnesses_signature`).
