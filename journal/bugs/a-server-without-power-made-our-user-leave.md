# A server without power made our user leave

**How it showed.** The only other server in a room answered 403 as if our user, the room's admin, had been banned. After four minutes the user left.

**The cause.** [Any witness's denial](a-ban-whose-parent-we-missed-never-counted.md) was taken for a ban of which nobody had told us.

**The fix.** Once the room has counted a join, a denial ends it only if it comes from a server with a member who could kick or ban that user. Those are asked first.

**The test.** `a_resident_without_power_over_our_user_cannot_make_them_leave`.

**The cost.** If we miss a ban, and every server that could have made it is gone, the user stays joined at home.
