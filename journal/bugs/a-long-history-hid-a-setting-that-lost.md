# A long history hid a stricter setting that lost

**How it showed.** A moderator closed the history, said more than a page of things, and lost her setting to a demotion on another branch. A newcomer read them, if the peer gave us their content.
An honest peer does that if another of our users was in the room then.

**The cause.** The state at our join showed only the room's first setting, the page did not reach hers, and the history was too long to [fetch ahead](a-stricter-setting-that-lost-was-not-noticed.md).

**The fix.** Such a setting is in the state before one of the events at which the page's branches begin. So before a page is shown on an estimate, the peer is asked for those states' IDs (`view/lost_settings.rs`).
If each list has the setting of our join, nothing more is fetched, and the estimate stands. If one has a stricter setting, the page waits for its exact states. A state with no such setting changes nothing.

It is asked where the lists are no larger than a page, and in a room of any size where one of our users may have been there. A request that fails is no answer: the next peer is asked, and the stored page is shown without one only after two minutes, and never if one of our users may have been there.
A server has those once in an outage. At first it had them at each page, and was given up meanwhile, so that the history ended at the second page though we held more.
The debt is remembered with the outage, or the next request would show the stored page as soon as the first server that it asks fails.
While one server owes the states, it is always among those who are asked. Another that gives the same page and does not know them answers only for the messages that it gives whole.
A server that comes back from a long silence with a page has its two minutes anew.

The first screen comes with the join, and waits for nothing. So a resident leaves out of it what was said under a strict setting that the newcomer cannot see.

**The tests.** `the_secrets_of_a_lost_setting_are_kept_from_the_first_screen_which_comes_with_the_join`, `a_newcomer_does_not_read_what_was_said_under_a_setting_that_lost`, `the_secrets_of_a_lost_setting_are_kept_though_the_request_for_a_state_fails_at_first`, `the_secrets_of_a_lost_setting_are_kept_though_the_peer_fails_to_give_the_page_again`,
`the_secrets_of_a_lost_setting_are_kept_though_a_peer_that_knows_no_state_gives_the_page_again`, `a_peer_that_owes_the_states_is_asked_each_time_though_the_room_has_many_servers`,
`a_server_that_was_given_up_and_gives_a_page_has_its_minutes_for_the_states_once`,
`a_peer_that_never_tells_a_state_holds_up_a_scroll_once_and_not_at_each_page`, `in_a_large_room_states_are_asked_for_only_where_we_had_a_user`.

**The cost.** A `/state_ids` for each branch of such a page, one after another. A Wade peer answers with a difference. A plain peer of a large room sends the whole list, which is tens of megabytes for each branch,
throughout the stay of one of our users and for 2,000 generations after it. That befalls a server that has lost its disk, or that comes back after a short absence.
In a wide graph most events of a page begin a branch. A peer that gives pages and never answers for a state is asked last, but if no other helps it costs each page 90 s.

## A stay that we do not know of

All that needs to know where our users have been, and a plain resident's partial state omits them. So after a lost database a newcomer read what a former user of ours had heard (W7).

| option | |
|---|---|
| Ask for the states of every page under partial state | 19 MB for each branch, and a busy room's page has dozens. |
| Always wait for full state | 25 to 40 s of empty screen in the full-size room, for every newcomer, against a case that needs a lost disk. |
| Wait only if the database shows a restore, an import or a purge | It misses a reinstallation with a new key, which leaves no sign here. |
| **That, and ask the resident which of our keys it knows** | Built. It could count a user of ours only by checking a signature of ours, and it keeps the key. The query is standard, and costs one round trip. |

A Wade resident omits none of our users, so nothing is asked of it. A resident that passes on no keys has us wait.
The tests are `after_a_lost_database_partial_state_opens_no_secret_that_a_former_user_heard`, the same `after_a_reinstallation_…`, and `a_stored_secret_that_a_former_user_heard_stays_one_if_nobody_tells_its_state`.

## An invite before a raid

In one run of `raid` (seed 84011) the invited newcomer held twenty honest messages and did not show them. Its own first message was among them.

An invite counts as a stay, and this one is older than the raid. With a hundred servers sending, about two events in three begin a branch of their page. Each costs a `/state_ids` of 85 ms,
so a page takes 8 s. The newcomers that were not invited asked for none.

That run's history is gone, so the rest is inferred from its log. The audit's first page ended after three backfills, as one does at an event that backfill has yet to place. The second waited for that place,
which may take 2,000 events. The audit ended 90 s after that request, which is when the lab's client gives up, and backfill was still advancing. `page_back` takes a failed request for the end of history, and records no failure.

| run of that seed, on eight busy cores | states that the invited newcomer asked for | |
|---|---|---|
| the one that broke `saved` | 1,151 in 108 s | |
| an earlier build | 4,288 | The audit was stopped after 390 s. |
| a later build | 2,018 in three minutes | The first page had everything back to the join. Each later one had about 300 events, and took 20 to 26 s. The audit was stopped. |

Our first guesses were the rows that are moved in history order, and verdicts on messages that crossed their bans. But bans and honest messages were asked about too, and all of one server.

This is not mended. A Wade peer can tell many states in one answer (`states_before`), which would make it one round trip for a page. A page could also end after a fixed time, and the audit should record a request that fails.

## What is left

A peer can give us the content against the rules. It could as well tell a false state, or publish the message.
