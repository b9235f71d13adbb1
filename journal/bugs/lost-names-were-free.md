# The names of lost accounts were free

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** After an empty disk, whoever registered a name had that user's rooms and power.

**The cause.** Only the table of accounts was asked.

**The fix.** After a loss, a name with any membership but an invite takes an admin. That holds only once a room is back. Closing registration altogether would also hit every new server with a hand-made key. Single sign-on is left alone, since a refusal there gives the owner another name for good.

**Test.** `only_an_admin_gives_out_the_name_of_a_lost_account_that_a_room_knows`.
