# A stricter setting replaced one that the server had not seen

**Found by** a tester of [the wait for a backlog](../being-behind.md).

**How it showed.** The night had denied one server, and a moderator denied another while their own was still behind. Resolution kept one of the two ACLs, so a denial was lost everywhere.

**The cause.** A stricter setting does not wait, so that a raid can be stopped. But it is only stricter than the state that we have.

**It is not fixed.** `70f5a344` merged the two: once the backlog was in, our user signed the stricter, or for an ACL the other's with what ours had added.
Within minutes a tester had it sign two wrong settings. It let in a server that our moderator had taken off the allow list, and it overruled a moderator who had seen ours and reversed it.
It also passed over a change whose moderator had left since. `940ef2a7` mended those three, and no tester has seen that.
Both are taken out, since a server that signs settings which no user wrote can do worse than the bug.

| also considered | why not |
|---|---|
| Make these settings wait too | A moderator could not close the room, or deny the witness that withholds the backlog. |
| Ask a witness for the slot first | No request gives one slot, and a plain server would have to list the whole state. |
| Date ours so that it loses | The night's denial would stand, and the morning's would be lost after a 200. |

**The tests.** Those of the [known issue](../../docs/known-issues.md#wrong-states) are expected to fail. `a_setting_that_a_moderator_has_seen_and_reversed_is_not_signed_again` guards a later attempt.
