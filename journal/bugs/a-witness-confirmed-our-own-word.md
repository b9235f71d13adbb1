# A witness that had its state from us confirmed it

**Found by** a review.

**How it showed.** It has not shown on real servers. A witness that loses its disk may join again through us while our own state is unchecked. Its answer then counted as a second witness's,
so an open room awaited nobody who was missing from it, and the check could end without the history or the later servers being tried.

**Cause.** A server counted as later than us only if the state at our join lacked it.

**Fix.** The room saves which of its servers have joined through us while a state was unchecked, and those count as later too. That needs nothing of the witness, so it holds for plain ones.

**Test.** `a_server_that_has_joined_afresh_through_us_counts_as_later_until_the_state_is_checked`.

**Cost.** A list that is written only at such a join.

**What is left.** A witness may join through another server, and still get its state from us, or from a server that has it from us. No answer of a plain server tells that.
