# Unsigned invites silenced the server in whose name they were written

**How it showed.** An outsider had us fetch thousands of invites with a `third_party_invite`, all in a member's name. That member's pushes were then
refused, and we flooded it with requests.

**The cause.** Such an invite needs no signature, and we charged its sender's server and asked it for what the invite cited.

**The fix.** `Pdu::author` is `None` for such an event. Quotas, tips, merges and searches go by the author, and else by whoever cited or served the event.

**Test.** `nobody_is_charged_or_asked_for_unsigned_invites_in_their_name`.
