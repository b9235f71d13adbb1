//! Putting together the answer to `/sync`: which rooms it speaks of, and what goes with them.

use std::collections::BTreeSet;

use ruma::{RoomId, UserId, api::client::filter::RoomEventFilter};
use wade_account_data::IgnoredUsers;
use wade_encryption::PartialRooms;
use wade_poll::{Snapshot, UserRoom};
use wade_rooms::Result;
use wade_store::{
    Store,
    change_index::{Kind, Kinds},
};

use super::{
    Ask, Sources,
    account_data::AccountDataUpdate,
    held_back,
    presence::PresenceUpdate,
    receipts::{self, ReceiptsUpdate},
    recounts,
    response::{BasicEvent, Events, Extras, Preview, Response, Sections},
    sent_members::SentMembers,
    typing,
    update::{JoinedUpdate, RoomUpdate, has_moved},
};
use crate::reading::{Since, Token, Unsent, allows_every_event, allows_room, allows_type};

/// This blocks.
pub(super) fn answer(
    store: &Store,
    sources: &Sources,
    snapshot: &Snapshot,
    ask: &Ask,
    sent: &mut SentMembers,
) -> Result<Response> {
    let (user, since, changed) = (&ask.session.user_id, ask.position(), &snapshot.changed);
    let is_joined = |id: &RoomId| snapshot.rooms.by_id.get(id).is_some_and(UserRoom::is_admitted);
    // A client may have account data from the lost time, which all that we have replaces.
    let of_user = if ask.is_lost() { Kinds::ALL } else { changed.user };
    let answer = Answer {
        store,
        sources,
        snapshot,
        ask,
        ignored: sources.notifications.ignored_by(user)?,
        account_data: AccountDataUpdate::read(store, user, ask.acknowledged(), of_user)?,
        receipts: ReceiptsUpdate::read(
            store,
            user,
            (since, ask.unsent.receipts_after),
            snapshot,
            is_joined,
        )?,
    };
    let mut updates = answer.updates(sent)?;
    answer.add_unread_counts(&mut updates)?;
    let owes_memberships = updates.iter().any(|(_, it)| matches!(it, RoomUpdate::LeftMeanwhile(_)));
    let mut presence = PresenceUpdate::new(&sources.presence, snapshot, ask);
    let rooms = answer.sections(updates, presence.as_mut())?;

    let Answer { account_data, ignored, receipts, .. } = answer;
    let filter = &ask.filter.account_data;
    let partial_rooms = match (ask.was_lazy(), ask.is_lazy()) {
        (true, true) => PartialRooms::Shown,
        (false, true) => PartialRooms::NewlyShown,
        (_, false) => PartialRooms::Hidden,
    };
    let received = ask.unsent.received(ask.acknowledged().unwrap_or_default());
    let to_device = sources.encryption.to_device(snapshot, &ask.session, received)?;
    let since_now = Since {
        token: Token::Stream(snapshot.now, snapshot.cursor.memory),
        loss: ask.after_loss.and_then(|since| since.loss),
        is_lost: false,
        latest_date: rooms.latest_date().max(ask.latest_date),
        latest_lost_date: ask.after_loss.map_or(0, |since| since.latest_lost_date),
        lazy_until: Some(ask.lazy_until_after(snapshot.now.position)),
        unsent: Unsent {
            memberships_after: since.filter(|_| owes_memberships),
            receipts_after: receipts.unsent_after(),
            ..to_device.unsent
        },
    };
    Ok(Response {
        next_batch: since_now,
        is_lost: ask.is_lost(),
        account_data: filtered(account_data.global, filter.types.as_deref(), &filter.not_types),
        presence: presence.map(|presence| presence.events(ask, &ignored)).unwrap_or_default(),
        rooms,
        to_device,
        keys: sources.encryption.keys(snapshot, &ask.session, since, partial_rooms)?,
    })
}

struct Answer<'a> {
    store: &'a Store,
    sources: &'a Sources,
    snapshot: &'a Snapshot,
    ask: &'a Ask,
    ignored: IgnoredUsers,
    account_data: AccountDataUpdate,
    receipts: ReceiptsUpdate,
}

type Updates<'a> = Vec<(&'a RoomId, RoomUpdate)>;

impl<'a> Answer<'a> {
    /// The rooms about which there may be something to say.
    fn rooms_to_visit(&self, due: &BTreeSet<&RoomId>) -> Vec<&'a UserRoom> {
        let Self { ask, snapshot: Snapshot { rooms, changed, .. }, .. } = *self;
        let mut ids = BTreeSet::from_iter(changed.rooms.keys());
        ids.extend(self.account_data.rooms().chain(self.receipts.rooms()));
        if self.account_data.changes_counts() {
            ids.extend(rooms.by_id.iter().filter(|(_, room)| room.is_joined()).map(|(id, _)| id));
        }
        ids.extend(due.iter().filter_map(|&id| rooms.by_id.get(id)).map(|it| &it.record.room_id));
        let owed_after = ask.unsent.memberships_after;
        let are_all_due =
            ask.full_state || ask.has_turned_lazy() || ask.held_back_by_synapse_after().is_some();
        if are_all_due || changed.user.has(Kind::Memberships) || owed_after.is_some() {
            let since = owed_after.or(ask.position());
            let is_due = |room: &UserRoom| are_all_due || has_moved(&room.record, since);
            ids.extend(rooms.by_id.iter().filter(|(_, room)| is_due(room)).map(|(id, _)| id));
        }
        let (only, not) = (ask.filter.room.rooms.as_deref(), &ask.filter.room.not_rooms);
        let allowed = ids.into_iter().filter(|id| allows_room(only, not, id));
        allowed.filter_map(|id| rooms.by_id.get(id)).collect()
    }

    /// Those of `rooms` whose unread counts have been changed by messages that the filter may hide.
    fn recounted(&self, rooms: &[&'a UserRoom]) -> Result<BTreeSet<&'a RoomId>> {
        let (ask, mut ids) = (self.ask, BTreeSet::new());
        let since = ask.position().filter(|_| !allows_every_event(&ask.filter.room.timeline));
        let Some(since) = since else { return Ok(ids) };
        self.sources.notifications.of(&ask.session.user_id, |recipient| {
            for &room in rooms {
                if let Some(view) = room.joined().map(|it| it.view())
                    && let Some((start, end)) =
                        view.mark(since)?.zip(view.mark(self.snapshot.now.position)?)
                    && start.log_end < end.log_end
                    && recipient.has_new_counts(&view, start.log_end, end)?
                {
                    ids.insert(&*room.record.room_id);
                }
            }
            Ok(ids)
        })
    }

    fn updates(&self, sent: &mut SentMembers) -> Result<Updates<'a>> {
        let (notifications, Ask { session, since, .. }) = (&self.sources.notifications, self.ask);
        let mut due = recounts::rooms(notifications, self.snapshot, &session.user_id, *since)?;
        let rooms = self.rooms_to_visit(&due);
        due.extend(self.recounted(&rooms)?);
        let visit = |room: &'a UserRoom| -> Result<_> {
            let id = &*room.record.room_id;
            let (now, mut sent) = (self.snapshot.now, sent.in_room(id));
            let Some(ask) = self.ask.about(room, now)? else { return Ok(None) };
            let mut ask = held_back::resume(ask, room)?;
            if self.account_data.uncovers(room) {
                ask.to_mut().full_state = true;
            }
            let is_behind = ask.is_lost() || ask.position() != self.ask.position();
            let extras = |is_new| {
                let mut extras = self.extras(room, is_new || is_behind)?;
                extras.is_due |= due.contains(id);
                Ok(extras)
            };
            let update = RoomUpdate::of(room, &ask, now, &self.ignored, &mut sent, extras)?;
            Ok(update.map(|update| (id, update, sent)))
        };
        let visited = self.store.map_in_parallel(rooms, visit)?;
        let keep_sent = |(id, update, in_room)| {
            sent.set(id, in_room);
            (id, update)
        };
        Ok(visited.into_iter().flatten().map(keep_sent).collect())
    }

    fn extras(&self, room: &UserRoom, is_new: bool) -> Result<Extras> {
        let (id, is_admitted) = (&*room.record.room_id, room.is_admitted());
        // A held room seems to be behind at each sync.
        let is_new = is_new && (is_admitted || self.ask.since.is_none());
        let (store, user, filter) = (self.store, &self.ask.session.user_id, &self.ask.filter.room);
        let (account_data, mut receipts) = match is_new {
            true => {
                (self.account_data.all_in(store, user, id)?, self.receipts.all_in(store, user, id)?)
            }
            false => (self.account_data.changes_in(id), self.receipts.changes_in(id)),
        };
        receipts.retain(|it| {
            !self.ignored.contains(&it.user_id) && (is_admitted || it.user_id == *user)
        });
        let receipts =
            self.sources.receipts.without_invented(receipts, self.snapshot.now.position)?;
        let has_new_counts = self.account_data.changes_counts()
            || receipts.iter().any(|receipt| receipt.user_id == *user);
        let changed = self.snapshot.changed.in_room(id);
        let typing = typing::event(&self.sources.typing, id, changed, is_new, &self.ignored);
        let typing = typing.filter(|_| is_admitted);
        let ephemeral =
            typing.into_iter().chain(receipts::events(receipts).into_iter().flatten()).collect();
        Ok(Extras {
            account_data: filtered_in(id, account_data, &filter.account_data),
            ephemeral: filtered_in(id, ephemeral, &filter.ephemeral),
            is_due: has_new_counts,
            ..Extras::default()
        })
    }

    fn add_unread_counts(&self, updates: &mut Updates) -> Result<()> {
        self.sources.notifications.of(&self.ask.session.user_id, |recipient| {
            let rooms = updates.iter().filter_map(|(_, update)| match update {
                RoomUpdate::Joined(joined) => Some((&joined.view, joined.end)),
                _ => None,
            });
            recipient.advance(&Vec::from_iter(rooms))?;
            for (_, update) in updates {
                let RoomUpdate::Joined(joined) = update else { continue };
                let counts = recipient.counts(&joined.view, joined.end)?;
                let extras = &mut joined.entry.extras;
                if self.ask.filter.room.timeline.unread_thread_notifications {
                    extras.unread_notifications = Some(counts.main);
                    extras.unread_thread_notifications = counts.threads;
                } else {
                    extras.unread_notifications = Some(counts.total());
                }
            }
            Ok(())
        })
    }

    /// Also tells `presence` of the members who are new to the client.
    fn sections(
        &self,
        updates: Updates,
        mut presence: Option<&mut PresenceUpdate>,
    ) -> Result<Sections> {
        let mut sections = Sections::default();
        for (id, update) in updates {
            match update {
                RoomUpdate::Joined(joined) => {
                    let JoinedUpdate { entry, view, is_new, ends_a_hold, .. } = *joined;
                    match &mut presence {
                        Some(presence) if is_new || ends_a_hold => {
                            presence.add_members_of(&view)?
                        }
                        Some(presence) => {
                            presence.add(entry.timeline.joiners().map(UserId::to_owned))
                        }
                        None => {}
                    }
                    sections.join.insert(id.to_owned(), entry);
                }
                RoomUpdate::Invited(events) => {
                    sections.invite.insert(id.to_owned(), Preview::InviteState { events });
                }
                RoomUpdate::Knocked(events) => {
                    sections.knock.insert(id.to_owned(), Preview::KnockState { events });
                }
                RoomUpdate::Left(mut entry) | RoomUpdate::LeftMeanwhile(mut entry) => {
                    let filter = &self.ask.filter.room.account_data;
                    entry.extras.account_data =
                        filtered_in(id, self.account_data.changes_in(id), filter);
                    sections.leave.insert(id.to_owned(), *entry);
                }
            }
        }
        Ok(sections)
    }
}

fn filtered_in(
    id: &RoomId,
    events: Vec<BasicEvent>,
    filter: &RoomEventFilter,
) -> Events<BasicEvent> {
    match allows_room(filter.rooms.as_deref(), &filter.not_rooms, id) {
        true => filtered(events, filter.types.as_deref(), &filter.not_types),
        false => Events::default(),
    }
}

fn filtered(
    mut events: Vec<BasicEvent>,
    types: Option<&[String]>,
    not_types: &[String],
) -> Events<BasicEvent> {
    events.retain(|event| allows_type(types, not_types, &event.event_type));
    Events { events }
}
