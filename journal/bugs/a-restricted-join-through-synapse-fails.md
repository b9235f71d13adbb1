# A restricted join through Synapse failed, and left the user joined there

**How it showed.** The join gave 502, "the room does not have" some event, whenever the member who authorized it had changed their name since they last changed a setting.

**Cause.** When it omits the members, Synapse answers with the auth chain of the state that it lists, and not that of the join. We demanded all that the join cites.

**Fix.** If the answer lacks any of that, we ask the resident for the join's auth chain.

**Test.** `a_join_succeeds_though_the_answer_lacks_the_member_who_authorized_it`, against Synapse in versions 9, 11 and 12.

**Cost.** One more round trip, for those joins alone.
