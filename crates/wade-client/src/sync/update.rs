//! What there is to say about one of a user's rooms, by their membership. Both kinds of sync share it.

use ruma::UserId;
use wade_account_data::IgnoredUsers;
use wade_graph::Membership;
use wade_poll::{Source, UserRoom};
use wade_rooms::{Mark, MembershipRecord, Result, View};
use wade_store::{Moment, StreamPosition};

use super::{
    Ask, held_back, hidden_stay, outside,
    response::{Extras, RawFields, RoomEntry},
    room::{self, Joined},
    sent_members::SentInRoom,
};

pub(super) enum RoomUpdate {
    Joined(Box<JoinedUpdate>),
    Invited(Vec<RawFields>),
    Knocked(Vec<RawFields>),
    Left(Box<RoomEntry>),
    /// The end of a [`hidden_stay`]. The next answer owes the client the user's membership.
    LeftMeanwhile(Box<RoomEntry>),
}

pub(super) struct JoinedUpdate {
    pub entry: RoomEntry,
    pub view: View,
    pub end: Mark,
    /// Whether the client did not follow the room before.
    pub is_new: bool,
    /// Whether its token is from a hold that is over, so that it has missed what is not in the log.
    pub ends_a_hold: bool,
}

impl RoomUpdate {
    /// `None` if there is nothing to say. `extras` is asked only about a joined room, and is told
    /// whether that is new to the client.
    pub(super) fn of(
        room @ UserRoom { record, source, .. }: &UserRoom,
        ask: &Ask,
        now: Moment,
        ignored: &IgnoredUsers,
        sent: &mut SentInRoom,
        extras: impl FnOnce(bool) -> Result<Extras>,
    ) -> Result<Option<Self>> {
        let user = &ask.session.user_id;
        let (token, present) = (ask.position(), now);
        let (ask, now) = held_back::apply_holds(ask, room, now)?;
        let ask = &*ask;
        if let Some(view) = hidden_stay::after(room, user, token)? {
            *sent = SentInRoom::default();
            let until_then = MembershipRecord { event_id: None, ..record.clone() };
            return Ok(Some(Self::LeftMeanwhile(room::left(&view, ask, &until_then, now)?.into())));
        }
        let is_news = has_moved(record, token)
            || hidden_stay::after(room, user, ask.unsent.memberships_after)?.is_some();
        if !is_news && !is_due(room, ask)? && !owes_notice(room, ask, now)?
            || is_ignored_invite(room, ignored)?
        {
            return Ok(None);
        }
        // A hold that began with the invite stands at a mark which lacks that.
        let preview = || outside::preview(source, user, now.position.max(record.position));
        Ok(Some(match (record.membership, source) {
            (Membership::Invite, _) => Self::Invited(preview()?),
            (Membership::Knock, _) => Self::Knocked(preview()?),
            (Membership::Join, Source::Graph(room)) => {
                let view = room.view();
                let joined = match now != present && held_back::is_out_at(&view, user, now)? {
                    true => None,
                    false => Joined::of(&view, ask, record, now, ignored.clone())?,
                };
                let Some(joined) = joined else {
                    // The room is held back, and the user's last stay in it must not seem to go on.
                    let is_gone = room::has_missed_departure(&view, ask, record)?;
                    let left = is_gone.then(|| room::left(&view, ask, record, now)).transpose()?;
                    return Ok(left.map(|entry| Self::Left(entry.into())));
                };
                let (is_new, end) = (joined.is_new(), joined.end());
                let ends_a_hold = ask.position() != token && !view.status().is_held(user);
                let mut extras = extras(is_new || ends_a_hold)?;
                extras.is_due |= ends_a_hold;
                let Some(entry) = joined.entry(extras, sent)? else { return Ok(None) };
                Self::Joined(Box::new(JoinedUpdate { entry, view, end, is_new, ends_a_hold }))
            }
            (_, Source::Graph(room)) => {
                *sent = SentInRoom::default();
                Self::Left(room::left(&room.view(), ask, record, now)?.into())
            }
            (_, Source::Outside(known)) => {
                Self::Left(outside::left(ask, record, known, is_news).into())
            }
        }))
    }
}

pub(super) fn is_ignored_invite(room: &UserRoom, ignored: &IgnoredUsers) -> Result<bool> {
    Ok(room.is_excess_invite
        || room.record.membership == Membership::Invite
            && outside::sender(room)?.is_some_and(|sender| ignored.hides_invites_from(&sender)))
}

/// Whether the user's member event has changed after `since`.
pub(super) fn has_moved(record: &MembershipRecord, since: Option<StreamPosition>) -> bool {
    since.is_some_and(|since| record.position > since)
}

/// Whether the answer may have to speak of the room, though the membership is no news.
fn is_due(room @ UserRoom { record, .. }: &UserRoom, ask: &Ask) -> Result<bool> {
    let wants_all = ask.since.is_none() || ask.full_state;
    Ok(match record.membership {
        Membership::Join => true,
        Membership::Invite | Membership::Knock => wants_all,
        Membership::Leave | Membership::Ban => {
            wants_all
                && !record.is_forgotten
                && (ask.filter.room.include_leave || was_removed(room, &ask.session.user_id)?)
        }
    })
}

/// As in Synapse, a member who was kicked or banned is told unasked, since they may not know yet.
pub(super) fn was_removed(room: &UserRoom, user: &UserId) -> Result<bool> {
    Ok(room.record.departure.is_some()
        && outside::sender(room)?.is_some_and(|sender| sender != user))
}

/// Whether a correction has taken back events from a room that the user has left.
fn owes_notice(room: &UserRoom, ask: &Ask, now: Moment) -> Result<bool> {
    match (&room.source, ask.position()) {
        (Source::Graph(graph), Some(since)) if room.left_early() => {
            Ok(!graph.view().withdrawn(since, now.position)?.is_empty())
        }
        _ => Ok(false),
    }
}
