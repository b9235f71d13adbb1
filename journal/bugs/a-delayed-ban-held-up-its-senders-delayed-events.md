# A delayed ban held up its sender's delayed events

**Found by** a model testing clients.

**How it showed.** This story failed: A moderator's delayed ban of an omitted member waits for full state. The later event that takes her out of a call must not.

**The cause.** Only a sender's first event in a room could go.

**The fix.** Under partial state, a change of members or powers holds up only others of its kind.

**The test.** `a_delayed_ban_that_waits_holds_up_no_other_delayed_event`.
