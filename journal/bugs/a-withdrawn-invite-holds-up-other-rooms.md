# A withdrawn invite holds up other rooms

**Found by** a model testing the fix for invites that outlast a ban.

**How it shows.** The inviter's server hangs, and a third server withdraws the invite. That server's next message, in any room, is up to 10 s late.

**The cause.** `is_borne_out` asks the inviter's server within the transaction.

**Not fixed,** for want of time. It needs a bounded queue that outlasts a restart. The earlier bug was worse, so its fix stays.

**Test.** The story `a_withdrawn_invite_holds_up_no_other_room` is expected to fail.
