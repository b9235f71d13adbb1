# One resident's refusal outweighed another's lost answer

**Found by** a model checking a record of clients' requests.

**How it showed.** The room had a user joined, and their own server had them invited, for good.

**The cause.** A handshake gives only its most telling failure, and a 403 had the join abandoned.

**The fix.** An attempt keeps what has gone unanswered. A join that may have been taken is finished later, and that ends at a refusal only once no resident is silent, or after its hour.

**Test.** The story `a_join_that_was_taken_is_finished_though_another_resident_refuses`.
