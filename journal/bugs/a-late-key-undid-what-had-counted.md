# A late key undid all that an invitee had done

**How it showed.** A member with no power invited Bob, and cited as his membership an invalid event that a second server name had signed with an unpublished key.
The invite counted with a stand-in. Bob joined, became an administrator, banned a user and closed the room. Then the key was published, and the invite, his join
and all that he had done were rejected.

**The cause.** Since [stand-ins are replaced](a-stand-in-outlasts-the-missing-key.md), each citer was judged by the real event, however much had been built on it.

**The fix.** An event goes by its real auth events only while they allow it and none is rejected. Otherwise it keeps its stand-ins, for authorization and for resolution alike.
That is decided again whenever the late event's verdict changes, since the state before it may reject it long after it was stored.

**Tests.** `a_late_event_that_its_auth_events_reject_undoes_nothing`, `a_late_event_that_the_state_before_it_rejects_undoes_nothing`,
`a_late_event_that_is_valid_but_does_not_allow_its_citer_undoes_nothing`, `a_message_outlasts_a_late_event_that_forbids_it_but_the_next_does_not`.

**The cost.** Such an event counts here for good, though servers that had the key reject it. `an_event_falls_if_the_one_that_it_cites_proves_to_be_rejected` shows that,
and is expected to fail. For the same reason `any_keys_that_come_late_leave_no_trace` no longer withholds an event that a rejected one cites.
A late event that is valid still takes part in resolution like any other, and can win there.
