# A sliding client kept state that had vanished

**Found by** a tester.

**How it showed.** A client asked for a room's topic only while the room was open. The topic lost while it was closed, and left its slot empty. On opening the room again the client still had it.

**Cause.** The empty event for such a slot was filtered by the request's `required_state`. A wider request is sent all state, but that names no empty slot.

**Fix.** Empty events are not filtered, since the client may have asked for the slot earlier.

**Cost.** A client can get an empty event of a type that it never wanted. The notice of withdrawals named those slots already.

**Test.** `a_sliding_client_is_told_that_state_is_gone_though_it_no_longer_asks_for_that`
