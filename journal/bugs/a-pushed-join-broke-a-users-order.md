# A join that we had pushed broke its user's order

**How it showed.** A user came back twice through residents that lacked her last message, and said nothing in between. Her next message did not follow that one.

**The cause.** We remember each user's last event in the outbox, so that their next one cites it. A join that we push ourselves is there too, and
took the message's place. But a resident chose its parents.

**The fix.** A join does not take the place of an event that has yet to be cited.

**The test.** `a_message_follows_the_last_one_across_a_return_whose_join_we_had_to_push`. The audit's run that showed the symptom was not made again.

**The cost.** None.
