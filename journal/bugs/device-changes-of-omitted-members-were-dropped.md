# Device changes of omitted members were dropped

**How it showed.** Under partial state, the changes of users who were not known to be members were kept for only a thousand of them.

**Cause.** Nothing made up for the rest.

**Fix.** If that many were kept, all members count as changed when the state becomes full.

**Test.** `a_change_by_an_omitted_member_is_told_at_full_state_however_many_others_came_before`.

**Cost.** Clients then fetch every member's keys once.
