# A scroll waited two minutes for a dead server, and then had events before their ancestors

**How it showed.** On a server that joined after another had died, a scroll back stopped at the dead one's messages. Meanwhile other branches were walked far ahead, so what only those messages cited came too late.

**The cause.** Backfill went on from the parents of an event without a key only once the place was lost, and a dead member was given two minutes for that.

**The fix.** The walk itself passes such an event, so its parents take their turn with the other branches. Other servers are still asked for a better copy, but one that is out of reach is not waited for.
And a page that has used up its three backfills ends at the first event whose parent is still to come.

**The tests.** `history_goes_on_in_order_past_events_that_cannot_be_stored` and `a_scroll_does_not_wait_for_a_dead_server_without_a_key_though_it_is_still_a_member`.

**The cost.** If a key's owner and every witness that has the key are all away just then, that scroll lacks the owner's messages, and only a later one has them.

**What failed.** At first each request went on from one place after another for as long as any was left. Where every peer refuses us, that made
hundreds of requests and never ended the scroll. It now tries one further place, as before (`a_scroll_ends_soon_when_every_peer_refuses_us`).
