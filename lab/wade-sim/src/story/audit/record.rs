//! Every event that was ever made, who still holds it, and what an independent resolution makes of it.
//!
//! The events are read from the disks, those that were lost included.
//! Verdicts and states come from the lab's oracle, which shares no code with the server.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
};

use anyhow::{Result, ensure};
use serde_json::Value;
use wade_lab_check::{GivenStates, NamedState, Verdict, WholeRoom, history::Id};

use super::audience::Audience;
use crate::{
    disk::Events,
    network::Host,
    pdu::{MEMBER, Pdu, home_of},
    story::world::World,
};

/// The level that it takes to redact, kick and ban.
pub(super) const MODERATOR: u64 = 50;

/// How a server holds an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Holding {
    /// It lacks one of the event's auth events.
    Pending,
    Stored,
}

/// What the promises demand for an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    /// It and all its ancestors survive, so it must spread and have its say in the state.
    Sound,
    /// It must spread, but an ancestor is lost, so it need not be shown or counted (limit 1).
    CutOff,
    /// Nothing is demanded, because every copy is destroyed (limit 1), or only the hostile server
    /// has one, or its server signed it for a handshake that was never finished, or it is
    /// [unreachable](super::unreachable).
    Lost,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub pdu: Pdu,
    pub verdict: Verdict,
    pub fate: Fate,
    pub holders: BTreeMap<Host, Holding>,
    /// Whether some copy that can spread is not a redacted one.
    pub has_content: bool,
    /// The holders whose copy is a redacted one.
    pub stripped_at: Vec<Host>,
}

pub(super) struct Record {
    oracle: WholeRoom,
    entries: BTreeMap<Id, Entry>,
    /// Parents first.
    order: Vec<Id>,
    /// The same events, where no destroyed parent had any bearing on the state. No server can tell that
    /// history from the true one (P8).
    seeming: Option<Box<Self>>,
    /// The same, with the states that servers have [filled in](super::filled) behind those parents.
    pub filled: Vec<Self>,
}

impl Record {
    pub(super) fn read(world: &World) -> Result<Self> {
        let (pdus, copies) = gather(world)?;
        let rogue = world.rogue.as_ref().map(|rogue| rogue.host);
        Self::new(&world.version, pdus, copies, rogue)
    }

    pub(super) fn new(
        version: &str,
        pdus: BTreeMap<Id, Pdu>,
        copies: Copies,
        rogue: Option<Host>,
    ) -> Result<Self> {
        let json = || pdus.values().map(|pdu| pdu.json.clone());
        let oracle = WholeRoom::new(version, json())?;
        let order = Vec::from_iter(oracle.events().map(|(id, _)| id));
        let mut record = Self::by(oracle, &order, pdus.clone(), &copies, rogue)?;
        let parents = copies.keys().flat_map(|id| pdus[id].prev_events.clone());
        let destroyed = Vec::from_iter(parents.filter(|id| !copies.contains_key(id)));
        if !destroyed.is_empty() {
            let oracle = WholeRoom::bypassing(version, json(), destroyed, &GivenStates::new())?;
            record.seeming = Some(Self::by(oracle, &order, pdus, &copies, rogue)?.into());
        }
        for Entry { pdu, verdict, fate, holders, .. } in record.entries() {
            tracing::debug!("{pdu} on {:?} is {verdict:?}, {fate:?}, {holders:?}", pdu.prev_events);
        }
        Ok(record)
    }

    /// The true history, and then any other that the surviving events allow.
    pub(super) fn histories(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.seeming.as_deref())
    }

    /// The histories by which events may count. Who reads never goes by a state that was filled in (ruling 16).
    pub(super) fn histories_for_verdicts(&self) -> impl Iterator<Item = &Self> {
        self.histories().chain(&self.filled)
    }

    pub(super) fn may_be_accepted(&self, id: Id) -> bool {
        self.histories_for_verdicts().any(|it| it[id].verdict == Verdict::Accepted)
    }

    pub(super) fn is_destroyed(&self, id: Id) -> bool {
        self[id].holders.is_empty()
    }

    /// The same events with the `given` states, where no destroyed parent has any bearing on another.
    pub(super) fn with_states(&self, version: &str, given: &GivenStates) -> Result<Self> {
        let json = self.entries().map(|it| it.pdu.json.clone());
        let destroyed = self.order.iter().copied().filter(|&id| self.is_destroyed(id));
        let oracle = WholeRoom::bypassing(version, json, destroyed, given)?;
        let judged =
            oracle.events().map(|(id, verdict)| (id, Entry { verdict, ..self[id].clone() }));
        let (entries, order) = (judged.collect(), self.order.clone());
        Ok(Self { oracle, entries, order, seeming: None, filled: Vec::new() })
    }

    /// Whether `test` holds in one of the [histories](Self::histories).
    pub(super) fn may_be(&self, test: impl Fn(&Self) -> Result<bool>) -> Result<bool> {
        self.histories().try_fold(false, |any, history| Ok(any || test(history)?))
    }

    fn by(
        oracle: WholeRoom,
        parents_first: &[Id],
        mut pdus: BTreeMap<Id, Pdu>,
        copies: &Copies,
        rogue: Option<Host>,
    ) -> Result<Self> {
        let cited: BTreeSet<Id> = pdus.values().flat_map(Pdu::cited).collect();
        let (mut entries, mut order) = (BTreeMap::<Id, Entry>::new(), Vec::new());
        let verdicts = BTreeMap::from_iter(oracle.events());
        for &id in parents_first {
            let (Some(pdu), verdict) = (pdus.remove(&id), verdicts[&id]) else { continue };
            ensure!(verdict != Verdict::Pending, "saved: {pdu} cites an event that no disk had");
            let copies = copies.get(&id).map_or(&[][..], Vec::as_slice);
            let holders = BTreeMap::from_iter(copies.iter().map(|copy| (copy.host, copy.holding)));
            let is_origin = |host| pdu.origin() == Some(host);
            let passes_it_on = |&host: &Host| rogue != Some(host);
            let is_unfinished = pdu.membership().is_some_and(|(user, _)| user == pdu.sender)
                && !cited.contains(&id)
                && holders.keys().all(|&host| is_origin(host))
                && !was_in(&oracle.state_after(pdu.prev_events.iter().copied())?, &pdu, &entries);
            let fate = if is_unfinished || !holders.keys().any(passes_it_on) {
                Fate::Lost
            } else if pdu.cited().all(|id| entries[&id].fate == Fate::Sound) {
                Fate::Sound
            } else {
                Fate::CutOff
            };
            let has_content =
                copies.iter().any(|it| passes_it_on(&it.host) && it.content == pdu.content);
            let stripped = copies.iter().filter(|it| it.content != pdu.content);
            let stripped_at = stripped.map(|it| it.host).collect();
            entries.insert(id, Entry { pdu, verdict, fate, holders, has_content, stripped_at });
            order.push(id);
        }
        ensure!(pdus.is_empty(), "a server has stored an event under a wrong ID");
        oracle.confirm()?;
        Ok(Self { oracle, entries, order, seeming: None, filled: Vec::new() })
    }

    /// Demands nothing more for `events`, and of their descendants only that they spread.
    pub(super) fn give_up(&mut self, events: &[Id]) {
        self.seeming.iter_mut().for_each(|history| history.give_up(events));
        self.filled.iter_mut().for_each(|history| history.give_up(events));
        for id in self.order.clone() {
            let is_cut_off = self[id].pdu.cited().any(|cited| self[cited].fate != Fate::Sound);
            self.entries.entry(id).and_modify(|entry| match entry.fate {
                _ if events.contains(&id) => entry.fate = Fate::Lost,
                Fate::Sound if is_cut_off => entry.fate = Fate::CutOff,
                _ => {}
            });
        }
    }

    /// Each event's distance from the room's creation. Its depth is only a claim.
    pub(super) fn generations(&self) -> BTreeMap<Id, u64> {
        let mut generations = BTreeMap::new();
        for Entry { pdu, .. } in self.entries() {
            let parents = pdu.prev_events.iter().map(|parent| generations[parent] + 1);
            generations.insert(pdu.id(), parents.max().unwrap_or(1));
        }
        generations
    }

    /// Whether its own server has redacted `target`, or a moderator by the levels that they cited or followed.
    pub(super) fn is_redacted(&self, target: &Pdu) -> Result<bool> {
        for Entry { pdu, verdict, .. } in self.entries() {
            if *verdict != Verdict::Accepted || pdu.redacts != Some(target.id()) {
                continue;
            }
            let empowers = |id: &Id| match &self[*id].pdu {
                create if create.kind == "m.room.create" => create.sender == pdu.sender,
                levels => levels.content["users"][&pdu.sender].as_u64() >= Some(MODERATOR),
            };
            let state = self.state_before(pdu)?;
            if pdu.origin() == target.origin()
                || state.values().chain(&pdu.auth_events).any(empowers)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Parents first.
    pub(super) fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.order.iter().map(|id| &self.entries[id])
    }

    pub(super) fn get(&self, id: Id) -> Option<&Entry> {
        self.entries.get(&id)
    }

    /// `events` and all that they descend from.
    pub(super) fn ancestry(&self, events: impl IntoIterator<Item = Id>) -> BTreeSet<Id> {
        self.walk(events, |_| true)
    }

    /// `event` and those that it descends from by way of surviving events alone.
    pub(super) fn surviving_ancestry(&self, event: &Pdu) -> BTreeSet<Id> {
        self.walk([event.id()], |it| !it.holders.is_empty())
    }

    /// The first of `events` that is followed by one of its ancestors, and that ancestor.
    pub(super) fn first_before_an_ancestor(&self, events: &[Id]) -> Option<(&Pdu, &Pdu)> {
        events.iter().enumerate().find_map(|(at, &id)| {
            let early = self.get(id)?;
            // Nobody can know what an event descended from once its every copy is destroyed (limit 1).
            let ancestry = self.surviving_ancestry(&early.pdu);
            let late = events[at + 1..].iter().find(|later| ancestry.contains(later))?;
            Some((&early.pdu, &self[*late].pdu))
        })
    }

    fn walk(
        &self,
        from: impl IntoIterator<Item = Id>,
        is_passable: impl Fn(&Entry) -> bool,
    ) -> BTreeSet<Id> {
        let (mut unvisited, mut reached) = (Vec::from_iter(from), BTreeSet::new());
        while let Some(id) = unvisited.pop() {
            if is_passable(&self[id]) && reached.insert(id) {
                unvisited.extend(&self[id].pdu.prev_events);
            }
        }
        reached
    }

    /// Whether a join of `user` lost in resolution, so that they had to join again.
    pub(super) fn had_to_join_again(&self, user: &str) -> Result<bool> {
        let is_join = |it: &Entry| it.verdict == Verdict::Accepted && it.pdu.is_join_of(user);
        for Entry { pdu, .. } in self.entries().filter(|it| is_join(it)) {
            let earlier = self.ancestry(pdu.prev_events.iter().copied());
            if earlier.into_iter().any(|id| is_join(&self[id]))
                && self.membership(&self.state_before(pdu)?, user) != "join"
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `host` has a user in `state` whose membership is one of `memberships`.
    pub(super) fn has_user(&self, state: &NamedState, host: Host, memberships: &[&str]) -> bool {
        Audience::Server(host).is(memberships, self, state)
    }

    /// The history visibility in `state`.
    pub(super) fn visibility<'a>(&'a self, state: &NamedState) -> &'a str {
        let setting = self.event_in(state, "m.room.history_visibility", "");
        setting.and_then(|it| it.content["history_visibility"].as_str()).unwrap_or("shared")
    }

    /// Those of a user's own `leaves` that follow their `message`. `None` if some server has one
    /// that crosses it, since the message may then be soft-failed.
    pub(super) fn leaves_after<'a>(
        &self,
        message: &Pdu,
        leaves: &[&'a Pdu],
    ) -> Option<Vec<&'a Pdu>> {
        let earlier =
            if leaves.is_empty() { BTreeSet::new() } else { self.ancestry([message.id()]) };
        let (after, beside): (Vec<&Pdu>, Vec<&Pdu>) = leaves
            .iter()
            .filter(|leave| !earlier.contains(&leave.id()))
            .partition(|leave| self.ancestry([leave.id()]).contains(&message.id()));
        beside.iter().all(|leave| self[leave.id()].holders.is_empty()).then_some(after)
    }

    /// Whether the room had put the sender of `message` out before they sent their own `leaves`,
    /// because their join lost in resolution. A server that has every other event when the message
    /// arrives must then soft-fail it, and nothing short of the leaves lets the sender back in.
    pub(super) fn was_out_before_leaving(&self, message: &Pdu, leaves: &[&Pdu]) -> Result<bool> {
        let is_out_without = |events: &[&Pdu]| {
            anyhow::Ok(self.membership(&self.state_without(events)?, &message.sender) != "join")
        };
        Ok(!leaves.is_empty() && is_out_without(leaves)? && is_out_without(&[message])?)
    }

    /// The current state of a server that has all sound events but these and their descendants.
    pub(super) fn state_without(&self, events: &[&Pdu]) -> Result<NamedState> {
        let mut absent = BTreeSet::from_iter(events.iter().map(|pdu| pdu.id()));
        let mut heads = BTreeSet::new();
        for Entry { pdu, verdict, fate, .. } in self.entries() {
            if absent.contains(&pdu.id()) || pdu.cited().any(|id| absent.contains(&id)) {
                absent.insert(pdu.id());
            } else if (*verdict, *fate) == (Verdict::Accepted, Fate::Sound) {
                heads.insert(pdu.id());
            }
        }
        self.state_after_all(&heads)
    }

    /// The current state if all the events that `host` has stored counted.
    pub(super) fn state_of_events_on(&self, host: Host) -> Result<NamedState> {
        let is_stored = |it: &&Entry| it.holders.get(&host) == Some(&Holding::Stored);
        self.state_of_accepted(self.entries().filter(is_stored).map(|it| it.pdu.id()))
    }

    /// The current state if all of `events` counted that are accepted.
    pub(super) fn state_of_accepted(&self, events: impl Iterator<Item = Id>) -> Result<NamedState> {
        self.state_after_all(&events.filter(|&id| self[id].verdict == Verdict::Accepted).collect())
    }

    fn state_after_all(&self, events: &BTreeSet<Id>) -> Result<NamedState> {
        let behind = self.ancestry(events.iter().flat_map(|&id| self[id].pdu.prev_events.clone()));
        self.state_after(events.difference(&behind).copied())
    }

    pub(super) fn state_before(&self, pdu: &Pdu) -> Result<NamedState> {
        self.state_after(self.oracle.parents(pdu.id()))
    }

    pub(super) fn state_after(&self, heads: impl IntoIterator<Item = Id>) -> Result<NamedState> {
        Ok(self.oracle.state_after(heads)?)
    }

    pub(super) fn event_in(&self, state: &NamedState, kind: &str, key: &str) -> Option<&Pdu> {
        Some(&self.get(*state.get(&(kind.to_owned(), key.to_owned()))?)?.pdu)
    }

    pub(super) fn membership<'a>(&'a self, state: &NamedState, user: &str) -> &'a str {
        self.event_in(state, MEMBER, user).and_then(Pdu::membership).map_or("leave", |it| it.1)
    }

    /// The states that the room may end in: the resolution of all sound events. There are others
    /// only if some events are not sound. Those may count or not, as a peer can tell the state
    /// before one, and a server may or may not know what a lost event descended from.
    pub(super) fn final_states(&self) -> impl Iterator<Item = Result<NamedState>> {
        self.readings().map(|(also, sees_through_losses)| self.resolve(also, sees_through_losses))
    }

    pub(super) fn state_of_sound_events(&self) -> Result<NamedState> {
        self.resolve(Vec::new(), false)
    }

    /// Whether `claim` is one of the final states once events from outside the room are set aside.
    pub(super) fn is_left_by_setting_aside(&self, claim: &NamedState) -> Result<bool> {
        for (also, sees_through_losses) in self.readings() {
            let heads = |aside: &BTreeSet<Id>| self.heads(&also, aside, sees_through_losses);
            if self.oracle.is_left_by_setting_aside(claim, heads)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Which events that are not sound count, and whether descent through a lost event is known.
    fn readings(&self) -> impl Iterator<Item = (Vec<Id>, bool)> {
        let is_doubtful = |entry: &&Entry| {
            entry.verdict == Verdict::Accepted
                && entry.fate != Fate::Sound
                && !entry.holders.is_empty()
        };
        let doubtful =
            Vec::from_iter(self.entries().rev().filter(is_doubtful).map(|it| it.pdu.id()));
        let mut choices = vec![Vec::new(), doubtful.clone()];
        choices.extend(doubtful.iter().map(|&one| vec![one]));
        for (at, &one) in doubtful.iter().enumerate() {
            choices.extend(doubtful[..at].iter().map(|&other| vec![one, other]));
        }
        choices.into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    }

    /// The current state by ruling 3, if the sound events and `also` count and none is set aside.
    fn resolve(&self, also: Vec<Id>, sees_through_losses: bool) -> Result<NamedState> {
        Ok(self.oracle.state_after(self.heads(&also, &BTreeSet::new(), sees_through_losses))?)
    }

    /// The accepted events without an accepted descendant, among the sound ones and `also` but for `aside`.
    fn heads(&self, also: &[Id], aside: &BTreeSet<Id>, sees_through_losses: bool) -> Vec<Id> {
        let sound = self.entries().filter(|it| it.fate == Fate::Sound).map(|it| it.pdu.id());
        let mut heads = BTreeSet::from_iter(sound.chain(also.iter().copied()));
        heads.retain(|id| self[*id].verdict == Verdict::Accepted && !aside.contains(id));
        let parents = heads.iter().flat_map(|&id| self[id].pdu.prev_events.clone());
        let behind = self.walk(parents, |it| sees_through_losses || !it.holders.is_empty());
        heads.difference(&behind).copied().collect()
    }
}

impl Index<Id> for Record {
    type Output = Entry;

    fn index(&self, id: Id) -> &Entry {
        &self.entries[&id]
    }
}

/// Whether the sender's server has a joined user in `state`, and so needs no handshake to send `pdu`.
fn was_in(state: &NamedState, pdu: &Pdu, entries: &BTreeMap<Id, Entry>) -> bool {
    let mut members = state.values().filter_map(|id| entries.get(id)?.pdu.membership());
    members.any(|(user, how)| how == "join" && home_of(user) == pdu.origin())
}

/// An event on a disk that is still in use.
pub(super) struct Surviving {
    pub host: Host,
    pub holding: Holding,
    pub content: Value,
}

type Copies = BTreeMap<Id, Vec<Surviving>>;

fn gather(world: &World) -> Result<(BTreeMap<Id, Pdu>, Copies)> {
    let (mut all, mut copies) = (Vec::new(), Copies::new());
    all.extend(world.rogue.iter().flat_map(|rogue| rogue.made.borrow().clone()));
    for server in &world.servers {
        for disk in server.lost_disks() {
            let Events { stored, pending, .. } = disk.events(&world.room)?;
            all.extend(stored.into_iter().chain(pending));
        }
        let Events { stored, pending, .. } = server.disk().events(&world.room)?;
        for (pdus, holding) in [(pending, Holding::Pending), (stored, Holding::Stored)] {
            for pdu in pdus {
                let copy = Surviving { host: server.host, holding, content: pdu.content.clone() };
                copies.entry(pdu.id()).or_default().push(copy);
                all.push(pdu);
            }
        }
    }
    // Of several copies the longest is kept, which is not a redacted one.
    all.sort_by_key(|pdu| pdu.json.get().len());
    Ok((all.into_iter().map(|pdu| (pdu.id(), pdu)).collect(), copies))
}
