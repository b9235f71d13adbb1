# A delayed event skipped the checks of relations

**Found by** a tester.

**How it showed.** With a delay of 1 ms, one user made four equal reactions, and a thread inside a thread.

**The cause.** Only the handler that sends at once made the checks. They took a session, which a delayed event lacks when it is due.

**The fix.** They take only the sender, and are made both when an event is scheduled and when it is sent.

**The test.** `a_delayed_event_makes_no_second_reaction_and_no_thread_in_a_thread`.

**The cost.** None for other events. A thread on a reply is now refused even if its sender ignores that reply's.
