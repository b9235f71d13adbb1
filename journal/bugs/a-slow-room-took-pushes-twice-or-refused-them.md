# A slow room took pushes twice, or refused them

**Found by** a review. All four are from reading, and each has a test that failed with its fix taken out.

| what happened | the cause | now | the test |
|---|---|---|---|
| A push that the writer had not come to in 1.5 s was taken twice. | It was spooled, and its job stayed in the writer's queue. | Whichever of the two is first claims it. | `a_push_that_the_writer_has_not_come_to_in_time_is_not_taken_later` |
| A plain member got 429, from which Synapse backs off for minutes. After a minute of that its events were dropped. | Others' transactions had filled the 4 MiB that may be on their way into a room. | It waits for them. | `a_plain_member_waits_for_a_full_room_and_is_refused_only_for_its_own_flood` |
| Up to 49 events passed the spool, and had their parents searched for. | One that must count at once was in their transaction. Under partial state that is any leave. | In a short room it goes alone. | `an_event_that_counts_at_once_takes_no_others_with_it_into_a_short_room` |
| A member could keep all others' events in the spool. | The shallowest go first, and to spool an event is quicker than to take it. | One that overtakes the others is answered after the page that is being taken. That is 200 events at most for a page of 256. | `a_server_cannot_spool_ahead_of_the_others_faster_than_a_short_room_takes_pages` |

**The cost.** A transaction that the writer has begun on is answered at the end of that turn, even after 1.5 s.
Several members together can still overtake faster than the room takes pages, and so can one if a page takes over 1.5 s.
