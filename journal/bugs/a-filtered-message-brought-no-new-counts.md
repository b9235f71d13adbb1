# A filtered message brought no new counts

**Found by** a model reading the caveats in the docs.

**How it showed.** A sync left out a room whose only news was a mention that its filter hid.

**The cause.** Counts were added only to rooms that had other news.

**The fix.** A sync with such a filter first asks which rooms have new counts.

**The tests.** `a_message_that_a_filter_hides_still_raises_the_counts`.

**The cost.** A filtered long poll ends for each message that notifies its user.
