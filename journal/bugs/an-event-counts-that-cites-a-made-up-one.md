# A change of state counted though it cited a made-up auth event

**How it showed.** A member renamed itself in an event that cited power levels under a key that never existed. Synapse rejects that. We counted it, so our ban of that member would
have cited it, and been rejected elsewhere.

**The cause.** Any event that a peer served and no key verified got a [stand-in](one-keyless-event-freezes-the-state.md).

**The fix.** A change of state gets one only if something speaks for the missing event (`peer_client/credence.rs`). Either a witness other than its author has it, or its author
cannot be reached and had the rank for it. For [anything but power levels and join rules](a-late-key-undid-what-had-counted.md) only the first will do. Messages get stand-ins as before, since they change nothing.

**Tests.** `a_member_changes_nothing_by_citing_what_it_may_have_made_up`, and the story `no_event_counts_that_cites_made_up_power_levels`.

**The cost.** Up to five requests for each such event that is cited. If a living server has lost its key, and no witness has its event, the changes that cite it wait.
What is made up in the name of an unreachable moderator still cannot be told from the truth.
