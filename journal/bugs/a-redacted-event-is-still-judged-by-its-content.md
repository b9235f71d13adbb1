# A redacted event is still judged by its content

**Found by** a model testing clients.

**How it showed.** A user whose member event was redacted set the same name again, got 200, and stayed nameless in the room. And the filter `contains_url` gave a redacted picture, as an empty event.

**The cause**, from reading the code. `send` in `rooms/profile_announcer.rs` and `has_url` in `reading/filter.rs` read the stored event, which has its content until that is erased.

**The fix.** Both read the event as it is shown.

**The test.** `a_redacted_event_is_not_judged_by_its_content`.
