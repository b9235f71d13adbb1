# State and history were fetched into a full disk

**Found by** a model listing the writes that nothing bounds.

**How it showed.** A user who joined or scrolled through a huge room on another server could take the last of the disk.

**The cause.** A room's share was checked only for what peers brought unasked.

**The fix.** A room fetches no history, excerpt or first state while it is stopped. Nor does it once only the reserve is left, if it is larger than what is spare, since a few rooms in turn would each take 94% of the rest.
The check comes before any server is asked, so that none is blamed and no gap is given up. A scroll gives empty pages with a token, and the resync waits.

**The tests.** `a_scroll_fetches_no_history_into_a_full_disk_and_goes_on_once_there_is_space` and `a_state_is_not_fetched_into_a_full_disk_and_comes_once_there_is_space`.

**The cost.** On a disk that is nearly full, large rooms stay partial and cannot be scrolled.

**What is left.** Rooms are measured now and then, so a download can overshoot. Each further room still gets a sixteenth of what is free.
