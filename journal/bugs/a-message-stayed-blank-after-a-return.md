# A message stayed blank after a return

**How it showed.** A message had come without its content while our user was banned. After their return it stayed blank for about as long as they had been out, up to an hour.

**The cause.** We ask nobody for [content](../redacted-copies.md) while we are out of the room, but the pauses between tries went on doubling, and a join did not end them.

**The fix.** A join ends a pause that began while we were out, and the pauses start again from a second. So it does for the searches that wait on disk, also if it comes during one of their rounds, which can take minutes.

**The tests.** `a_messages_missing_content_is_sought_as_soon_as_we_are_back_in_the_room` and `missing_content_is_sought_at_once_if_we_return_during_a_round_of_the_searches_on_disk`.

**The cost.** After a return, each open search is tried again at once.
