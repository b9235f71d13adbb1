# A stand-in outlasted the missing key, and states differed for good

**How it showed.** In the simulator (seeds 881000951, 881008899 and 881009067), after nothing worse than a partition of 90 s. One server had the older of two bans, or of two power levels.

**The cause.** The later event was stored with a [stand-in](one-keyless-event-freezes-the-state.md) for the earlier, whose key was missing. When the key came, its record still
named the stand-in. So resolution did not know that one cites the other, and ordered them by their times.

**The fix.** The room notes which changes of state have stand-ins. When the real event is stored, they are checked against it, and the log is authorized again from the first.
Their records cannot be rewritten, since the real event has a higher number than they, and much relies on the numbers being in the order of the auth graph. So
`state/late_auth.rs` keeps the true edges beside the records, with an order that fits them, and resolution reads through that. Messages are not listed:
any that is older than the last such event has its auth events looked up again when it is authorized.
The real event can also reject its citers, which a member without power [could at first abuse](a-late-key-undid-what-had-counted.md).

**Tests.** `any_keys_that_come_late_leave_no_trace`, `once_the_key_has_come_events_are_resolved_by_what_they_cite`.

**The cost.** Three new fields of a room. In a room that has had a stand-in replaced, the mainline since then is not kept between resolutions. Beyond 16,384 such changes
in one room, a stand-in stays. The auth chains that we serve still follow the records.
