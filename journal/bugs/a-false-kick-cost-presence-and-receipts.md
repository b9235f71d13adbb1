# A kick that proved false cost presence and receipts

**Found by** a tester of [the gate](../one-gate.md).

**How it showed.** A held user's client never heard a status that was set during the hold. A receipt from a user whose kick was pending was acknowledged and dropped, and ours never reached their server.

**The cause.** The end of a hold made up only for the log and the receipts. And the gate was asked about what comes in, where a refusal protects nobody.

**The fix.** The sync that ends a hold gives the members' presence. Receipts and typing are taken by the state alone. What we withheld from the other server is still not sent later, which is a known issue.

**The tests.** `a_sync_and_a_pusher_give_all_that_a_false_ban_has_kept_back` and `a_receipt_is_kept_though_its_users_ban_is_pending`.

**The cost.** A user whom our state still lists can be seen typing.
