# A correction told the departed of later times

**How it showed.** A user left under partial state. Afterwards the topic was changed, and a banned user forged a redaction of it. When full state withdrew that,
the departed user's sync had a made-up redaction in the forger's name, and could have the new topic too.

**The cause.** A room that was left was sent every withdrawal since the token. That was a list of IDs until made-up redactions added senders, and the state that a withdrawn redaction had hidden.

**The fix.** It is sent only the withdrawals of events from before the departure. A user who was only invited is sent none.

**The test.** `a_correction_tells_nothing_of_later_times_to_a_user_who_has_gone`.

**The cost.** Two reads for each withdrawn event in such a sync.
