# A state that the next page had disproved kept a page open (fixed in part)

**Found by** a model reading how history is authorized.

**How it showed.** A page's giver told a state with an older, open history visibility. Its messages stayed readable after the next page had brought the stricter setting.

**The cause.** Nothing looked at a page's states again until the history was whole.

**The fix.** After each page we work out the states of the nearest 32 earlier rows, and if one is wrong, of 1,000. Where a stored state admits more readers, it takes the stricter entries.
The newer page is one server's word too, so it opens nothing and changes no verdict.

**The test.** `a_false_state_at_a_page_opens_no_message_once_the_next_page_has_disproved_it`.

**The cost.** Where history needs exact states, each page's are worked out twice. A liar can close up to 1,000 rows above its own page.

**What is left.** What was read before the next page came cannot be taken back, and a liar may give that page too.
