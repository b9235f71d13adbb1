# An import dropped delayed events and profile fields, and erased too much

**Found by** a model reading the documents for losses that they only warn of.

**How it showed.** The report listed them as left behind, and an erased user's messages were blank for those who had been there.

**The cause.** The import was older than those features.

**The fix.** All three are copied. What an earlier import has erased is not brought back.

**Test.** `delayed_events_and_profile_fields_are_imported` and `an_erased_users_messages_are_imported_for_those_who_were_there`.
