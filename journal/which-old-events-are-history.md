# An old event is history if somebody vouches for it

## The problem

Anybody who once could send can sign an event on old parents at any time, and the state before it allows it. Soft failure stops that only for an event
that is pushed under full state. [Three](bugs/backdated-events-were-shown-as-a-backlog.md) [earlier](bugs/a-banned-user-wrote-history-under-partial-state.md)
[rules](bugs/true-messages-were-taken-for-backdated.md) covered a part of the rest each, and each hid true messages.

## The rule

An event from before our join is *anchored* if our join descends from it, a member sent it, or a member's event descends from it (`timeline/anchors.rs`).
One that is not anchored is held back while the current state shuts its sender out (`timeline/backdated.rs`).

- A member is a user who is joined, or has left of their own accord. A user is shut out by a ban or a kick. So is one whom the state has never had,
  if they came by a join rule that has since closed, or were invited or authorized by somebody who is shut out (`timeline/standing.rs`). In a closed room, so is one whose way in is over 64 events long.
- A removal that reached us as news after the event says nothing against it, as with soft failure.
- An event does not vouch for a parent whose sender its own state shuts out, because honest servers cite what they hide in order to merge it away.
- For the same reason a later join [does not vouch](bugs/a-rejoin-showed-what-we-had-hidden.md) for an event that we have already hidden (`history/hidden_before.rs`).
- A hidden redaction would not apply, and a user's own deletion must. So a redaction that is held back loses only a moderator's power.
- A partial state does not say who is a member, so all this is settled in the commit that makes it full.

A member who builds on a banned user's branch has it shown. That is ruling 3 again, and a member could have written the same words itself.

## What no rule can tell

Each of these is a pair of stories in which we hold the very same events.

| true | made up | we |
|---|---|---|
| A user speaks, the next event is lost or never cites it, and they leave. | A user leaves, and then signs a message on old parents. | show it, since a message from a user whom nobody removed must be shown |
| A message crosses its sender's ban or kick, and nobody answers it before they hear of that. | The sender signs it afterwards. | hide it, as does any server that hears of the removal first |
| A user speaks, the next event is lost, and they are banned. | The user knows of a lost event, and signs a message from before it. | show it, and so every old event of that participation |
| A message crosses its sender's ban. A member's server shows it, then hears of the ban and cites both. We join on top of that. | The sender signs it after the ban. That server hides it, and cites both to merge it away. We join on top of that. | show it, unless we had hidden it in an earlier participation |

For the third we thought of trusting only depths below the lost event. But the sender chooses the depth, and can cause the loss before the ban by citing an invented parent.
A join by a build from before these rules is treated like one with a lost ancestor, since it did not record which events are ancestors.

In the fourth, the citing event says nothing of which parent came first, and no request asks a server what it has soft-failed. We could hide both, as we do on a side branch. But an active user's
last words often cross their ban or kick, and a newcomer would lack what the members were shown (`a_banned_users_events_are_history_if_our_first_join_descends_from_them`).

## What failed

We withdrew a change of name that had been in a sync timeline under partial state. In one of 1,500 random graphs the ban then lost in resolution, and the event came back.
A client takes a state event in its timeline for state, so that was two corrections for nothing. Such an event is now [kept out of the timeline](bugs/a-banned-users-change-of-name-stayed.md) in the first place. What a banned user sends as news while our state is partial stays.

Under partial state we note only the news that cites an old event, and not all that follows it. If the sender of that news then proved to be kicked, nothing vouched, though a member had answered it or our second join descended from it.
So in that case the commit that makes the state full reads the rows from there on, and backfill looks through such news (`a_member_who_answers_the_end_of_a_long_branch_under_partial_state_vouches_for_all_of_it`,
`a_second_join_vouches_through_what_came_as_news_after_the_first`).

## Whether it still stands

Yes.
