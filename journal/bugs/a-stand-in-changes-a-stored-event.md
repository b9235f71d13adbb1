# An event that was stored with a stand-in came back from the disk as another event

**How it showed.** The simulator's oracle could not find an event that every server held: one server's copy had another ID.

**The cause.** The store leaves an event's `auth_events` out, and rebuilds them from the numbers of the events that authorize it. Where our own
entry [stands in](one-keyless-event-freezes-the-state.md) for an auth event whose key nobody serves, that number is the stand-in's. Once the
event had left the cache it named the stand-in, so its ID and its signature no longer fitted, and peers were served that copy.

**The fix.** Whenever an event is written, the numbers are compared with the IDs that it names. If they differ, its JSON is stored whole.

**Test.** `an_event_that_is_stored_with_a_stand_in_is_read_back_as_it_was_signed`.

**The cost.** Such an event takes about three times the space. The format already had this form, and no release had stand-ins.
