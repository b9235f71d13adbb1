# A stricter history visibility that lost in resolution was not noticed

**How it showed.** A newcomer could read what was said under `joined` on a branch whose setting had lost, if that setting lay beyond the page.

**The cause.** If the state at our join said that history had been shared since the room's creation, a page was shown without its states. And any setting at a small depth passed for the room's first.

**The fix.** A setting is the first only if it cites the first power levels. And a history of up to 1,000 generations is fetched ahead, for up to ten pages, so that the states of a page are worked out and rest on nobody's word.
In a longer one we still rely on the peer, which withholds the content of such a message unless one of our users was in the room then. A state for each branch of each page would cost a large room tens of megabytes.

**The tests.** `what_was_said_under_a_setting_that_lost_in_resolution_stays_secret` and `a_short_history_keeps_the_secrets_of_a_setting_that_lost_to_its_senders_demotion`.

**The cost.** The first page of a short history waits for up to ten more, and each is fetched twice.

**Since then.** In a long history [the peer is asked](a-long-history-hid-a-setting-that-lost.md) for the setting where each branch of a page begins.
