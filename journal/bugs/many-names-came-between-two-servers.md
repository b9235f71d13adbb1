# A member with many names came between two servers

**How it showed.** A hundred names joined a room of two Wade servers, announced gossip, took what they were pushed and passed nothing
on. The two servers' users no longer heard each other, for hours.

**The cause.** Whether a room is large, who our neighbours are and whom repair visits were all decided by counting or drawing names.
A neighbour's 200 was taken for delivery to everybody.

**The fix.** Gossip is relied on only as far as the room's traffic leaves no choice. Beside our neighbours, we push our events to as
many Wade servers as all senders together can afford: about 1,000 pushes a second, and none above 50 events a second. The places go to
the servers that we joined through, and then to those that were in the room first, so later names displace nobody. A server that gets
a place back is pushed our last event, which leads it to any that it missed. And among many Wade servers, every other round of
repair is with a witness.

Drawing by address was not built. We do not know the addresses of servers that we have not called, and an attacker can have many.

**The tests.** `names_that_announce_gossip_and_pass_nothing_on_do_not_come_between_two_servers` and
`no_number_of_names_keeps_us_from_comparing_with_a_witness`.

**The cost.** In a quiet large room a message is pushed to up to 512 Wade servers, where it was three. Witnesses answer half of a large
room's comparisons. What is left of the attack is in [the threat model](../../docs/threat-model.md).

**What was weighed for the rest.** With over 512 names ahead of it, an honest server in a silent room hears only at its next round with a witness.
Pushing to more servers only raises the number of names that it takes. To bound the delay at 5 s, every server must ask a witness that often, which in a
room of 2,400 is 480 requests a second, for ever, on a few small servers. Neither was built.
