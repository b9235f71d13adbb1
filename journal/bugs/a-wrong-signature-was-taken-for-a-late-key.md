# A wrong signature was taken for a late key

**Who found it.** A run of the end-to-end tests on crowded cores. No release has it.

**How it showed.** A server that signed with a key other than the one that it publishes got 503, "has yet to come", where its earlier request had got 401.

**The cause.** After its request for the key had ended, the handler checked the signature and then asked whether the owner was late. That looked at the latest request, and counted any open one as late.
Another task had begun one in between.

**The fix.** An open request stands for what the one before it has shown.

**The tests.** `an_owner_cannot_unsay_its_events_by_publishing_another_key_under_the_same_id` met it by chance, and `a_later_request_does_not_change_what_the_last_has_shown_of_its_owner` forces it.

**The cost.** None.
