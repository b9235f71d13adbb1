# A teller splits two servers

**How it showed.** A member told two servers different states across the same invented gap. One had a member event that was never sent, with a
great depth. The two servers differed for good.

**The cause.** A cross-check refused what was deeper than the event, so that no later ban is backdated. The first answer had no such test.

**The fix.** Both refuse what is deeper and also later than the event. The cross-check still goes by depth alone for events that are in our graph.

**The test.** "what one server takes from a teller another takes from it in a cross check".

**The cost.** A stranger can backdate a ban that has not reached us yet, if wrong clocks make it seem older than the event.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `what_one_server_takes_from_a_teller_another_takes_from_it_with_its_heads`.
