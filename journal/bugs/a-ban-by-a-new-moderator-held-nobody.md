# A pending ban by a new moderator held nobody

**Found by** a review.

**How it showed.** A user was promoted and banned one of ours, both behind a missing parent. We held both events, and our user read on.

**The cause.** The gate asked only our own state whether the sender had the power.

**The fix.** It also goes by the power levels that the ban cites, if those are deeper than ours and our state allows them. A former moderator's old levels are shallower, and a mere member cannot sign any.

**The test.** `a_pending_ban_holds_its_target_though_its_senders_promotion_is_pending_too`.

**The cost.** A few reads for each pending removal whose sender our state gives no power.
