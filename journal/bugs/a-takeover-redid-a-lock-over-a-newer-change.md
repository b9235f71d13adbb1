# A takeover redid a lock over a newer change

**Found by** a model testing the operator's fixes.

**How it showed.** PostgreSQL lost a lock, a demotion or a logout, and a process that could not know made a newer change. The first process undid that when it took over.

**The cause.** The database did not know when anything in an account had last changed.

**The fix.** Entries are numbered, above all that their process knows of and at least by the time. One is redone only if the database has no higher number on its subject, and it keeps its number. Processes that knew nothing of each other are ordered by their clocks.

**The test.** `a_takeover_redoes_nothing_over_a_newer_change` and `a_later_change_wins_though_an_earlier_one_was_redone_after_it`.
