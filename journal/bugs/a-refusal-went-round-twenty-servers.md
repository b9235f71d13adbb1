# A refusal went round twenty servers

**How it showed.** In `wild` (seed 9708) a user who might not join a restricted room was told so after 8.7 s.

**The cause.** Once one server has refused, the others are heard for two seconds. But that deadline was looked at only when no template was waiting. Servers that give a template
and refuse only the join were therefore all tried, one after another.

**The fix.** No join is sent after the deadline.

**The test.** `a_refusal_does_not_wait_for_each_server_that_gives_a_template_and_then_refuses_the_join`.

**The cost.** A server that would let the user in is not tried, if those that refuse have used up the time.
