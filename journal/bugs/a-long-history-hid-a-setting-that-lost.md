# A long history hid a stricter setting that lost

**How it showed.** A moderator closed the history, said more than a page of things, and lost her setting to a demotion on another branch. A newcomer read them, if the peer gave us their content.
An honest peer does that if another of our users was in the room then.

**The cause.** The state at our join showed only the room's first setting, the page did not reach hers, and the history was too long to [fetch ahead](a-stricter-setting-that-lost-was-not-noticed.md).

**The fix.** Such a setting is in the state before one of the events at which the page's branches begin. So before a page is shown on an estimate, the peer is asked for those states' IDs (`view/lost_settings.rs`).
If each list has the setting of our join, nothing more is fetched, and the estimate stands. If one has a stricter setting, the page waits for its exact states. A state with no such setting changes nothing.

It is asked where the lists are no larger than a page, and in a room of any size where one of our users may have been there. A request that fails is no answer: the next peer is asked, and the stored page is shown without one only after two minutes.
A server has those once in an outage. At first it had them at each page, and was given up meanwhile, so that the history ended at the second page though we held more.
The debt is remembered with the outage, or the next request would show the stored page as soon as the first server that it asks fails.
While one server owes the states, it is always among those who are asked, and it is no answer if another gives the same page and does not know them: the content that we hold is the first one's.
A server that comes back from a long silence with a page has its two minutes anew.

The first screen comes with the join, and waits for nothing. So a resident leaves out of it what was said under a strict setting that the newcomer cannot see.

**The tests.** `the_secrets_of_a_lost_setting_are_kept_from_the_first_screen_which_comes_with_the_join`, `a_newcomer_does_not_read_what_was_said_under_a_setting_that_lost`, `the_secrets_of_a_lost_setting_are_kept_though_the_request_for_a_state_fails_at_first`, `the_secrets_of_a_lost_setting_are_kept_though_the_peer_fails_to_give_the_page_again`,
`the_secrets_of_a_lost_setting_are_kept_though_a_peer_that_knows_no_state_gives_the_page_again`, `a_peer_that_owes_the_states_is_asked_each_time_though_the_room_has_many_servers`,
`a_server_that_was_given_up_and_gives_a_page_has_its_minutes_for_the_states_once`,
`a_peer_that_never_tells_a_state_holds_up_a_scroll_once_and_not_at_each_page`, `in_a_large_room_states_are_asked_for_only_where_we_had_a_user`.

**The cost.** A `/state_ids` for each branch of such a page, one after another. A Wade peer answers with a difference. A plain peer of a large room sends the whole list, which is tens of megabytes for each branch,
throughout the stay of one of our users and for 2,000 generations after it. That befalls a server that has lost its disk, or that comes back after a short absence.
In a wide graph most events of a page begin a branch. A peer that gives pages and never answers for a state is asked last, but if no other helps it costs each page 90 s.

## What is left

- A peer that gives us the content against the rules, in a large room or while our state is partial. It could as well tell a false state, or publish the message.
- A stored page for which no peer tells the states, or whose peer no longer gives it once we have restarted. To hide it would end the history of every room whose old servers have gone.
- A partial state that omits the user who was there, if we have no record of them (`so_they_are_if_the_partial_state_omits_that_user`). To ask for every page would cost each newcomer to a large room several resyncs' worth for its first scroll.
