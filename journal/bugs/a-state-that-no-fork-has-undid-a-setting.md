# A state that no fork has undid a setting

**How it showed.** In a review, in two ways. A user turned on encryption, and both times the room was then no longer encrypted here.

- Another member was made a moderator. It invented a parent, told us the present state without the encryption, and kicked that user.
- The user left. A member sent a message with the lowest depth and time, and a witness told the state before it without the encryption. That worked before room version 12.

No true fork can do either, since one that has the promotion or the leave has what came before it.

**The causes.** A supplied state was tested for harm only as it was told, without the kick that would follow. And what a witness [takes out as newer than the event](no-witness-could-undo-a-later-leave.md) was not tested at all.

**The fix.** A supplied state that has power levels from our own graph cannot omit what those follow. A witness takes nothing out if that would break this rule, or if resolving the result with our state would cost ours an entry.
The rules are in [omissions.rs](../../crates/wade-rooms/src/view/told_states/missing_entries.rs) and [anachronisms.rs](../../crates/wade-rooms/src/view/told_states/future_entries.rs).

**The tests.** `a_new_moderator_undoes_nothing_by_omitting_it_and_kicking_its_sender` and `a_lying_witness_takes_out_no_setting_whose_sender_has_left_or_is_kicked_afterwards`.

**The cost.** Two more resolutions when a witness would take something out. Our guess at the state before a kick keeps a change that crossed the kick, if new power levels have followed that change.

**What is left.** We do not know what power levels from before our join follow. So whoever was a moderator by then is taken to have been one all along.
