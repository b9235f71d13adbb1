# A room that was made private stayed in the directory

**How it showed.** Callers without an account read the later names and topics of a published room that had become invite-only.

**Cause.** The directory asked only whether the room was published.

**Fix.** A room is listed while anybody could join it, knock on it or read it, which is the rule for summaries.

**Test.** `a_published_room_is_listed_only_while_anybody_could_enter_or_read_it`.

**Cost.** A restricted room is not listed, as in Synapse.
