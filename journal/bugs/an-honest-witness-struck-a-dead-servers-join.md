# An honest witness struck a dead server's join

**Found by** the simulator, in seed 107001144 at `74815e76`.

**How it showed.** A user joined and spoke, and their server died. A member cited an invented parent, and told us a state there with that join. An honest witness had worked out the same state from the known parents, which lack it. We rejected the join as a forgery, and hid the messages that we had shown.

**The cause.** An event without a key was rejected if a witness's state lacked it. But one old state says nothing of whether the witness has the event.

**The fix.** The witness is asked for the event first. If it serves it, the difference is only a dispute. If it is silent, it has not been heard.

**The test.** `a_dead_servers_topic_stays_if_the_witness_that_leaves_it_out_serves_it`. Three older tests had a lying witness that went on serving what it left out. Theirs now denies it too, so they demand what they did.

**The cost.** One request for each such event, up to 64 in a comparison. Further ones are rejected unasked, as before. A forgery that a witness has been brought to serve stays in a flagged state until the history decides.
