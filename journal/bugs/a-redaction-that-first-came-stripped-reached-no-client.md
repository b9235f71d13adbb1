# A redaction that first came stripped reached no client

**Found by** a model checking a record of clients' requests.

**How it showed.** A redaction was fetched without its target from a server that had just joined. The whole one came later and was applied, but clients and bridges showed the message for good.

**The cause.** A redaction without a target is given to nobody. When an event's content came, only the current state was told again.

**The fix.** Any shown event that gets its content causes a gap notice. Bridges are given a redaction once it has its target.
Nobody is told of what came whole before this fix.

**Tests.** `a_redaction_that_first_came_stripped_reaches_clients`.

**The cost.** Clients fetch their timelines anew, at most every five seconds in a room.
