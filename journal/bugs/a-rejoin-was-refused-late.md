# A rejoin was refused late

**Found by** a model reviewing the waits.

**How it showed.** A user rejoined through five silent servers and one that was behind, and was told to ask again only after more than 3 s.

**The cause.** Three waits added up: 1.4 s of head starts, 1.2 s for the resident to catch up, and 0.7 s for the others after its refusal.

**The fix.** If that refusal only says to ask again, the last wait ends 2.7 s after the first request. All servers have been asked long before then.

**The tests.** `a_rejoin_is_answered_at_once_if_one_resident_is_behind_and_the_others_silent` checks the deadline without a clock, and
`a_rejoin_is_told_to_ask_again_if_one_resident_is_behind_and_the_others_silent` the answer of real servers.

**The cost.** A resident that is up to date, and would have answered in the next 0.7 s, is not heard.

**What is left.** A refusal that itself comes after 2.7 s has the old wait, since our own link may be slow.
