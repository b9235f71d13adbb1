# An event that was refused in a success never came

**How it showed.** A plain member had filled its quota with events whose parents nobody has. Its later change of the topic followed a gap, was refused, and
never came, though it named that as its head and served its ancestors.

**The cause.** We seek the ancestors of a refused event, so that it needs nothing when it comes again. But we did so only while its sender had next to nothing
fetched in memory, and an earlier refused event that led nowhere stayed there for good.

**The fix.** Each server's last four refused events are kept, and a later one displaces the oldest. They were never acknowledged.

**Test.** `refused_events_that_lead_nowhere_make_way_for_one_that_leads_somewhere`.

**The cost.** A member whose quota is full can have us store, and search for the parents of, 16 more events a minute.
