# A late key undid all that an invitee had done

**How it showed.** A member with no power invited Bob, and cited as his membership an invalid event that a second server name had signed with an unpublished key.
The invite counted with a stand-in. Bob joined, became an administrator, banned a user and closed the room. Then the key was published, and the invite, his join
and all that he had done were rejected.

**The cause.** Since [stand-ins are replaced](a-stand-in-outlasts-the-missing-key.md), each citer was judged by the real event, however much had been built on it.

**The fix.** The invite no longer counts in the first place, so nothing is built on it. Any member can sign a member event or a third-party invite under a second name, so a change of state
gets a stand-in for one only if a witness has it. At first we kept the stand-in instead, wherever the real event would reject its citer. That [left us with the wrong state](an-event-outlasted-the-rejection-of-what-it-cites.md).

**Tests.** `a_late_event_that_its_auth_events_reject_undoes_nothing`, `a_late_event_that_the_state_before_it_rejects_undoes_nothing`,
`a_late_event_that_is_valid_but_does_not_allow_its_citer_undoes_nothing`.

**The cost.** An invite or a ban that cites a keyless member event waits until a witness has that event, or its key comes.
