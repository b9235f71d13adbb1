# A page that had waited passed its reader's ban

**How it showed.** In a replay of the audit's `upgrades` (seed 110301) one page gave a user their ban, and three messages that follow it. The `sync-forwards` of that seed's first run did not recur.

**Cause.** The messages had been shown ahead of the ban, which a split held back. That is [the price of an open room](../../docs/design.md#the-limits).
But the page waited five seconds at that gap, the ban came, and the page was read again with the membership and the status from the request's start. Only newer rows were judged afresh.

**Fix.** Each reading of a page asks anew who its reader is.

**Test.** `a_page_that_has_waited_for_its_readers_ban_has_nothing_that_follows_it`.

**Cost.** A page reads its user's membership and ignored users once more.
