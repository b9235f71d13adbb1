//! Telling the background workers which rooms a commit has left work in.

use std::{collections::HashSet, sync::Arc};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use tokio::sync::Notify;

use crate::{Destinations, Status, by_server::RoomsByServer};

#[derive(Default)]
pub(crate) struct Notifier {
    pub(crate) by_server: RoomsByServer,
    pub(crate) deliveries: DirtyRooms,
    pub(crate) fetches: DirtyRooms,
    pub(crate) repairs: DirtyRooms,
    pub(crate) checks: DirtyRooms,
    pub(crate) guesses: DirtyRooms,
    pub(crate) catch_ups: DirtyRooms,
    pub(crate) destination_changes: DirtyRooms,
    pub(crate) device_lists: DirtyRooms,
    pub(crate) backfills: DirtyRooms,
    pub(crate) join_confirmations: DirtyRooms,
    pub(crate) rejoins: DirtyRooms,
    pub(crate) stripped_state: DirtyRooms,
    pub(crate) expired_branches: DirtyRooms,
    pub(crate) sticky_events: DirtyRooms,
}

impl Notifier {
    /// Wakes those who wait for a room's status to be other than `before`.
    pub(crate) fn report(&self, room: &RoomId, before: Option<&Status>, now: &Status) {
        let nobody = Destinations::default();
        self.by_server.follow(room, before.map_or(&nobody, |b| &b.destinations), &now.destinations);
        // No worker can find a room until it is established, so what was reported until then is lost.
        let before = before.filter(|before| before.is_established() == now.is_established());
        if before.is_some_and(|before| !before.why_interim().eq(now.why_interim())) {
            let reasons = Vec::from_iter(now.why_interim());
            tracing::debug!(%room, ?reasons, "the reasons to flag its state as interim have changed");
        }
        // A change of state may have changed the ACL.
        let may_reach_others = before.is_none_or(|before| {
            before.state != now.state
                || !Arc::ptr_eq(&before.acl, &now.acl)
                || now.destinations.changed_since(&before.destinations).next().is_some()
        });
        let may_send_more = |before: &Status| {
            before.outbox_end != now.outbox_end
                || before.is_unwitnessed() != now.is_unwitnessed()
                || before.awaits_second_list != now.awaits_second_list
                || before.restrictions_lifted() != now.restrictions_lifted()
        };
        if may_reach_others || before.is_some_and(may_send_more) {
            self.deliveries.mark(room);
        }
        if may_reach_others {
            self.destination_changes.mark(room);
            self.device_lists.mark(room);
        }
        let has_same_sticky = before.is_some_and(|it| Arc::ptr_eq(&it.sticky, &now.sticky));
        if !now.sticky.0.is_empty() && (may_reach_others || !has_same_sticky) {
            self.sticky_events.mark(room);
        }
        if now.destinations.has_any() && before.is_none_or(|before| !before.destinations.has_any())
        {
            self.repairs.mark(room);
        }
        if !now.missing.is_empty() || !now.boundary_events.is_empty() || now.resync.is_some() {
            self.fetches.mark(room);
        }
        if now.is_due_for_backfill() && !before.is_some_and(Status::is_due_for_backfill) {
            self.backfills.mark(room);
        }
        if now.unconfirmed.is_some() && before.is_none_or(|b| b.unconfirmed != now.unconfirmed) {
            self.join_confirmations.mark(room);
        }
        if now.is_cut_off() && !before.is_some_and(Status::is_cut_off) {
            self.rejoins.mark(room);
        }
        if !now.stripped.is_empty() && before.is_none_or(|before| before.stripped.is_empty()) {
            self.stripped_state.mark(room);
        }
        if !now.expired_branches.is_empty()
            && before.is_none_or(|it| it.expired_branches.is_empty())
        {
            self.expired_branches.mark(room);
        }
        if now.catching_up.is_some() && before.is_none_or(|before| before.catching_up.is_none()) {
            self.catch_ups.mark(room);
        }
        if before.map_or(!now.guesses.is_empty(), |it| now.guesses.has_more_than(&it.guesses))
            || !now.forgone.is_empty() && before.is_none_or(|it| it.forgone.is_empty())
        {
            self.guesses.mark(room);
        }
        let is_known = |before: &Status| {
            !before.state.is_partial()
                && before.is_comparable() == now.is_comparable()
                && Arc::ptr_eq(&before.unchecked, &now.unchecked)
                && before.disputes.is_empty() == now.disputes.is_empty()
                && before.attested.is_empty() == now.attested.is_empty()
                && before.keyless_changes.is_empty() == now.keyless_changes.is_empty()
        };
        let has_checks = !now.unchecked.is_empty()
            || !now.disputes.is_empty()
            || !now.attested.is_empty()
            || !now.keyless_changes.is_empty()
            || !now.doubtful_tellers.is_empty()
            || !now.power_to_prove.is_empty()
            || !now.claimed_levels.is_empty();
        if !now.state.is_partial() && has_checks && !before.is_some_and(is_known) {
            self.checks.mark(room);
        }
    }
}

/// The rooms that one worker should look at. A room is listed once however often it asks, so
/// this is bounded, and nothing is lost when the worker lags.
#[derive(Default)]
pub(crate) struct DirtyRooms {
    rooms: Mutex<HashSet<OwnedRoomId>>,
    added: Notify,
}

impl DirtyRooms {
    pub(crate) fn mark(&self, room: &RoomId) {
        self.rooms.lock().insert(room.to_owned());
        self.added.notify_one();
    }

    pub(crate) async fn take(&self) -> HashSet<OwnedRoomId> {
        loop {
            let rooms = std::mem::take(&mut *self.rooms.lock());
            if !rooms.is_empty() {
                return rooms;
            }
            self.added.notified().await;
        }
    }
}
