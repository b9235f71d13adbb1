# A pending ban kept no event from its server

**Found by** a tester of [the gate](../one-gate.md).

**How it showed.** We held a server's ban, which waited for a parent. That server was still pushed our users' later messages, and could fetch later states.
And if the ban proved false, it never got the receipts that had been withheld meanwhile.

**The cause.** Each event was shared by the state before it, which cannot have a pending ban. The gate knew that the server might be out, but not since when.
A receipt was owed only to the servers that could be sent it at that moment.

**The fix.** The writer keeps a hold for each such server: the number of the first event that it had stored with the ban. Later events, and the states before them, are refused for now.
The outbox goes back for them when the hold ends, as it does for an attested change. If the ban has counted, the hold's events stay on disk as a range, and our own among them stay withheld.
A receipt is owed to a held server too, and the task that sends missed receipts waits for the gate to open. After a load no hold ends before the pending events have been looked at again, since only they name the ban.

| also considered | why not |
|---|---|
| Refuse the server every route for members | It was tried before. The ban is pending on its target's server too, which needs our earlier states and a template to settle it. |
| Go by the ban's depth | Our users' messages are shallower than a ban from the far side of a gap. |
| Keep all of the hold's events from it once the ban counts | The ban's own ancestors come during the hold, and its users are owed those. To tell them apart takes a walk for each. |
| Hold a server for its own pending leave | It could have stayed. And a join that follows a leave which we never count continues the same stay, so the hold would never end. |
| Treat the room like one with an attested change | Every event would be checked for every server, and a raid's bans are pending for a moment all the time. |

**The tests.** `no_route_serves_a_server_whose_ban_is_pending`, `a_server_is_pushed_what_a_false_ban_has_kept_back`, `a_server_is_sent_the_receipts_that_a_false_ban_has_kept_back`,
`a_server_never_gets_what_our_user_says_while_its_ban_or_its_denial_is_pending` and `a_server_gets_all_that_was_kept_back_once_its_bans_sender_has_lost_the_power`.

**The cost.** It is counted, and not timed. Without a pending kick, ban or ACL, a push looks into one empty map. With one, a commit asks the gate about the servers whose members or removals it has changed,
and about all that are named if it has changed a setting or a moderator.
A ban that waits for a lost parent keeps its server from the room for good, as it does our own user, until a moderator unbans them or the sender loses the power.

**What it broke.** A tester had a denial count and be lifted at once, and a plain server was pushed only the last of 30 held messages. After a kick it was pushed a blank copy of the last. Both are a known issue.
