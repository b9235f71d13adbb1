# On a full disk a client stopped reading once its token was due

**Found by** a model testing disks.

**How it showed.** `/refresh` gave 507, and then `/sync` 401.

**The cause.** A refresh is a write.

**The fix.** If that fails for want of space, the access token is kept in memory and the refresh token stays the same. The former works only while the latter does.

**Test.** `a_token_that_is_given_out_on_a_full_disk_works_until_the_next_refresh_or_the_logout`.
