# A sync dropped a room's older receipts

**How it showed.** If a room had over 10,000 receipts that were new to a client, it was never given the older ones.

**Cause.** A sync must be bounded, since members choose how many receipts there are, and its token could not say that some were left.

**Fix.** Receipts come in pages, the oldest first. If a room's page is full, the token ends in `R` and the position to go on from, and the next sync does not wait.
Sliding sync keeps that position with its connection. If that is forgotten, every room's receipts begin again. A bridge's round ends where a room's page does.

**Test.** `a_client_is_given_any_number_of_receipts`, `after_an_outage_it_is_sent_any_number_of_receipts`.

**Cost.** There is one position for all rooms, so that a token stays short. While one room is being paged, other rooms' receipts from after that position come again.
Each client is now sent all that a member has made us store.
