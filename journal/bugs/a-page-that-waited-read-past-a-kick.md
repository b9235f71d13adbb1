# A page that waited read past a kick

**How it showed.** A page of `/messages` waited for a gap. That was filled with its user's kick and a message after it, and the page had the message, since history was shared.

**Cause.** A `Viewer` read its user's membership once, and judged by that every row that came while it lived. A search or `/context` could do the same, in a shorter time.

**Fix.** A row that came after the membership was read is judged by the membership as it is then.

**Test.** The story `a_page_that_waits_ends_at_its_readers_kick`.

**Cost.** One more read for each such row.
