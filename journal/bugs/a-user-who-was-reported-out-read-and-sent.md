# A user whom a witness had named as out read and sent

**Found by** a tester.

**How it showed.** During a long gap she was given sticky messages, and her own message got an ID and reached nobody. A page that had waited for the fill gave her the messages from after her ban.

**The cause.** A reported removal was looked at only for a message without a state, after the exception for sticky events. Sends never looked.

**The fix.** She is held by [the gate](../one-gate.md), so her pages end where the hold began.

**The tests.** `no_route_serves_a_user_whose_ban_is_reported`.

**The cost.** She reads the part of the gap that precedes her ban only once that has its verdict.
