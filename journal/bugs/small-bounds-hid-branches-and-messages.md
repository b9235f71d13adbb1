# Small bounds hid branches and messages

**Found by** a model that held each bound against ruling 27.

**How it showed.** Only 32 branches from beside our join were looked into. A user who had changed their name sixteen times seemed not to have been in the room, so a message behind a lost parent was kept from them and their server.

**The cause.** The lists were cut short.

**The fix.** Every tip is looked into, and a stay is followed back until the answer is known. Both are done off the room's writer.

**The tests.** `every_one_of_fifty_branches_beside_our_join_is_an_overlooked_head` and `a_message_whose_parent_is_lost_goes_to_a_server_however_often_its_user_has_changed_their_name`.
