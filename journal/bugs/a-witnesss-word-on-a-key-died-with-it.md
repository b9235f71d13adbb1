# A witness's word on a key died with it

**How it showed.** A server joined, acted and died while we were away. The moderator's server that knew its key had died too, or had joined behind it and so was no witness. Its events never counted here.

**The cause.** We asked only living witnesses that our state had as members.

**The fix.** Members carry moderators' signatures on key documents, and in a public room moderators without a member event are asked too. See [the decision](../whose-word-counts-for-a-key.md#a-witnesss-word-that-outlives-it).

**The tests.** `a_moderators_word_on_a_key_outlives_it_with_a_member`, `a_moderator_whose_join_we_cannot_count_yet_is_asked_for_keys`,
`a_member_can_carry_a_moderators_word_on_a_key_and_cannot_make_it_up`.

**The cost.** A key query to each moderator's server when the room has new servers, and up to three more documents for each server. They are a new, optional field of its stored keys.
