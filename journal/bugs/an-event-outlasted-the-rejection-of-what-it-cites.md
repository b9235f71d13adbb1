# An event went on counting after what it cites had been rejected

**How it showed.** A change of topic cited power levels whose key was missing, and counted with a stand-in. The key came, and the levels were rejected. The topic stayed, though every server that had had the key rejected it.

**The cause.** To keep a member from [undoing what had counted](a-late-key-undid-what-had-counted.md), a citer kept its stand-in wherever the real event would reject it. So its verdict depended on when the key came.

**The fix.** That exception is gone: once the real event is here, its citers go by it. The member is stopped earlier instead. Without a witness that has the missing event,
a change of state gets a stand-in only for power levels or join rules, which take a moderator's key (`may_do_without` in `judge/auth_substitutes.rs`).

**Tests.** `an_event_falls_if_the_one_that_it_cites_proves_to_be_rejected`, `a_message_falls_if_a_late_event_forbids_it`, and `any_keys_that_come_late_leave_no_trace`, which again withholds any change of state.

**The cost.** A moderator or a witness can still have something count that falls later, with all that rests on it. So can a member who gives its key to a witness and not to us.
That witness has rejected it all along, and to keep it would be to differ from the room for good. A change of state that an earlier build has left with its stand-in keeps it.
