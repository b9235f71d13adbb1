# Backdated events were shown as a backlog

**How it showed.** A user was banned before our join. Their server pushed 60 messages that claimed to be from before the ban, and scrolling back showed 44.
A server that had never joined did the same with joins and messages, in a closed room that had once been public.

**The cause.** A backlog is [handed to backfill](a-message-taken-for-a-backlog-was-never-shown.md), which judges an event by the state at the depth that it claims.
Nothing tested it against the current state, as soft failure would have.

**The fix.** Under full state, an event that would soft-fail is not taken for a backlog. A partial state may omit the ban, so the backlog is then kept from backfill,
and is tested when the state is full. Neither a backlog that has not passed, nor an outsider's soft-failed event, leads backfill to its parents.

**Tests.** `a_banned_users_backdated_messages_are_not_taken_for_a_backlog` and `an_outsiders_backdated_joins_and_messages_are_not_taken_for_a_backlog`.

**The cost.** Under full state, each old event of a user who has since left costs a state again. A backlog that nothing cites is shown only once the state is full,
and not at all if its sender is out by then.

**Since then.** The test at the end of partial state [dropped true messages](the-backlog-of-a-user-who-had-left-was-dropped.md), and [another rule](../which-old-events-are-history.md) has taken its place.
