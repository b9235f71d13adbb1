//! When to give up on a gap in history.
//!
//! A client takes a page without `end` for the start of the room, and asks no more. So a scroll passes
//! over a gap only if every server that was asked lacks it, or if it has been out of reach for minutes.
//! A dead server has those minutes once, and not again at every place where the scroll sticks.

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::{EventId, OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::time::Instant;
use wade_rooms::LogIndex;

/// Time for a server to restart.
const PATIENCE: Duration = Duration::from_mins(2);
/// A failure says nothing of the servers after this long.
const REMEMBERED_FOR: Duration = Duration::from_mins(30);
/// A server that has not been asked for this long may have been back meanwhile.
const ONE_OUTAGE: Duration = Duration::from_mins(5);
const MOST_REMEMBERED: usize = 1024;

/// A room, and the oldest row that backfill has reached.
pub(super) type Place = (OwnedRoomId, LogIndex);

#[derive(Clone, Copy)]
struct Stuck {
    /// When the first of the attempts began that met a server which was out of reach.
    out_of_reach_since: Option<Instant>,
    last_tried: Instant,
    is_lost: bool,
}

/// The attempts in a row that a server has not answered.
#[derive(Clone, Copy)]
struct Outage {
    first: Instant,
    last: Instant,
    /// In one of them it gave a page, and then not the states that say who may read that.
    owes_a_state: bool,
}

#[derive(Clone)]
pub(super) struct StuckGaps {
    places: Arc<Cache<Place, Stuck>>,
    outages: Arc<Cache<(OwnedRoomId, OwnedServerName), Outage>>,
    /// The events of a frontier that could not be stored, and when we went on from their parents.
    passed: Arc<Cache<OwnedEventId, Instant>>,
}

impl StuckGaps {
    pub(super) fn new() -> Self {
        Self {
            places: Cache::new(MOST_REMEMBERED).into(),
            outages: Cache::new(MOST_REMEMBERED).into(),
            passed: Cache::new(MOST_REMEMBERED).into(),
        }
    }

    fn get(&self, place: &Place) -> Option<Stuck> {
        self.places.get(place).filter(|stuck| stuck.last_tried.elapsed() < REMEMBERED_FOR)
    }

    /// Whether a server that may have what lies before `place` has been out of reach for minutes.
    pub(super) fn has_had_its_time(&self, place: &Place) -> bool {
        let since = self.get(place).and_then(|stuck| stuck.out_of_reach_since);
        since.is_some_and(|since| since.elapsed() >= PATIENCE)
    }

    /// Records an attempt that has failed, with when it began if a server was `out_of_reach`.
    pub(super) fn record(&self, place: Place, out_of_reach: Option<Instant>, is_lost: bool) {
        let earlier = self.get(&place).and_then(|stuck| stuck.out_of_reach_since);
        let out_of_reach_since = out_of_reach.map(|began| earlier.unwrap_or(began));
        self.places
            .insert(place, Stuck { out_of_reach_since, last_tried: Instant::now(), is_lost });
    }

    pub(super) fn is_lost(&self, place: &Place) -> bool {
        self.get(place).is_some_and(|stuck| stuck.is_lost)
    }

    /// Whether it is lost by what servers have answered, and not merely by their silence.
    pub(super) fn is_denied(&self, place: &Place) -> bool {
        self.get(place).is_some_and(|stuck| stuck.is_lost && stuck.out_of_reach_since.is_none())
    }

    fn outage(&self, room: &RoomId, server: &ServerName) -> Option<Outage> {
        let outage = self.outages.get(&(room.to_owned(), server.to_owned()));
        outage.filter(|outage| outage.last.elapsed() < ONE_OUTAGE)
    }

    pub(super) fn record_silence(&self, room: &RoomId, server: &ServerName, began: Instant) {
        self.record_outage(room, server, began, self.owes_a_state(room, server));
    }

    /// A server that gives a page is back from any silence, and has its minutes anew for the states.
    pub(super) fn record_unchecked_page(&self, room: &RoomId, server: &ServerName, began: Instant) {
        if !self.owes_a_state(room, server) {
            self.record_answer(room, server);
        }
        self.record_outage(room, server, began, true);
    }

    fn record_outage(
        &self,
        room: &RoomId,
        server: &ServerName,
        began: Instant,
        owes_a_state: bool,
    ) {
        let first = self.outage(room, server).map_or(began, |outage| outage.first);
        let outage = Outage { first, last: Instant::now(), owes_a_state };
        self.outages.insert((room.to_owned(), server.to_owned()), outage);
    }

    /// The servers that have given a page, and not the states that say who may read it.
    pub(super) fn debtors(&self, room: &RoomId) -> Vec<OwnedServerName> {
        let servers = self.outages.iter().filter(|((it, _), _)| it == room).map(|((_, it), _)| it);
        let mut servers = Vec::from_iter(servers);
        servers.retain(|server| self.owes_a_state(room, server));
        servers.sort();
        servers
    }

    pub(super) fn owes_a_state(&self, room: &RoomId, server: &ServerName) -> bool {
        self.outage(room, server).is_some_and(|outage| outage.owes_a_state)
    }

    pub(super) fn record_answer(&self, room: &RoomId, server: &ServerName) {
        self.outages.remove(&(room.to_owned(), server.to_owned()));
    }

    /// Whether `server` has been out of reach for minutes, wherever in the room's history that was.
    pub(super) fn is_given_up(&self, room: &RoomId, server: &ServerName) -> bool {
        self.outage(room, server).is_some_and(|outage| outage.first.elapsed() >= PATIENCE)
    }

    pub(super) fn record_passed(&self, event: OwnedEventId) {
        self.passed.insert(event, Instant::now());
    }

    pub(super) fn is_passed(&self, event: &EventId) -> bool {
        self.passed.get(event).is_some_and(|since| since.elapsed() < REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_gap_is_lost_after_minutes_out_of_reach_and_gets_them_anew_much_later() {
        let (stuck, place) = (StuckGaps::new(), (ruma::owned_room_id!("!a:hub"), LogIndex::MIN));
        for (pause, is_lost) in
            [(PATIENCE, false), (PATIENCE / 2, false), (PATIENCE, true), (REMEMBERED_FOR, false)]
        {
            tokio::time::advance(pause).await;
            stuck.record(place.clone(), Some(Instant::now()), stuck.has_had_its_time(&place));
            assert_eq!((stuck.is_lost(&place), stuck.is_denied(&place)), (is_lost, false));
        }
        stuck.record(place.clone(), None, true);
        assert!(stuck.is_denied(&place));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_is_given_up_after_minutes_of_one_outage_and_until_it_answers() {
        let (stuck, room, server) =
            (StuckGaps::new(), ruma::room_id!("!a:hub"), ruma::server_name!("dead"));
        for (pause, is_given_up) in
            [(PATIENCE, false), (PATIENCE, true), (ONE_OUTAGE, false), (PATIENCE, true)]
        {
            tokio::time::advance(pause).await;
            stuck.record_silence(room, server, Instant::now());
            assert_eq!(stuck.is_given_up(room, server), is_given_up);
        }
        stuck.record_answer(room, server);
        assert!(!stuck.is_given_up(room, server));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_was_given_up_and_gives_a_page_has_its_minutes_for_the_states_once() {
        let (stuck, room, server) =
            (StuckGaps::new(), ruma::room_id!("!a:hub"), ruma::server_name!("slow"));
        stuck.record_silence(room, server, Instant::now());
        for is_given_up in [false, true] {
            tokio::time::advance(PATIENCE).await;
            stuck.record_unchecked_page(room, server, Instant::now());
            assert_eq!(stuck.is_given_up(room, server), is_given_up);
        }
        assert_eq!(stuck.debtors(room), [server]);
    }
}
