# A ban far back in a backlog closed nothing

**How it showed.** A ban waited for a missing parent, with forty messages behind it. The banned server was refused the first 32, and given the rest. A stricter history visibility fared the same.

**The cause.** Only 32 ancestors of a message without a state are looked at, and finding nothing among them was taken to mean that there is nothing.

**The fix.** The room lists the leaves, bans and stricter settings that wait. Where the walk ends early, those count that may precede the message, by depth or by time.

**The test.** `a_ban_or_a_stricter_setting_closes_a_pending_message_however_far_back_it_waits`.

**The cost.** Deep in a backlog, a message can be withheld for a removal that only crossed it, until its state is known. So it is from a small server with over 32 waiting removals, and from all if over 32 settings wait.
