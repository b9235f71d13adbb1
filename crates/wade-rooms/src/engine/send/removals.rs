//! Showing a server that it has been put out of the room.
//!
//! Pushing it the ban is not enough. The ban's own server may not have known that it was in, and a
//! newcomer may have the ban and not count it, if it is shallower than its join. So whoever counted
//! the server in waits until every head leaves it out, and then owes it those heads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName, events::StateEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Prefix, Slot, State};
use wade_store::{Batch, rooms::LogIndex};

use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
    restrictions::lets_anybody_join,
};

/// A banned user can keep a head in which they are joined, and must not learn of more and more
/// events that way. After this many rows they wait only for a merge of the members' own fork.
const MAX_WAIT_IN_ROWS: u64 = 256;
/// A dead server never takes its heads. Beyond this many, a server gets them only by asking.
const MAX_DUE: usize = 4096;
/// With more former members than this, a server is not presumed to know that all have left.
const MAX_MEMBERS: usize = 64;
/// Among how many members former ones are sought. A larger room does not lose all its servers.
const MAX_SEARCHED: usize = 1000;

/// What a server that is no longer in the room may still have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    /// The heads that it is shown in place of the present ones.
    pub heads: Vec<EventIndex>,
    /// Where the log ended then.
    pub log_end: LogIndex,
    /// It is served no event that we stored later.
    pub(crate) events_end: EventIndex,
    /// Where the log ended when it dropped out. Later rows it gets redacted.
    pub(crate) readable_until: LogIndex,
}

impl Removal {
    pub(crate) fn read(cache: &ReadCache, server: &ServerName) -> Result<Option<Self>> {
        let saved = cache.store.room_field::<Self>(cache.number, &Self::field(server))?;
        saved.map(|it| Ok(Self { heads: cache.still_stored(it.heads)?, ..it })).transpose()
    }

    fn field(server: &ServerName) -> String {
        format!("removal of {server}")
    }
}

/// Why a server that is not in the room seems to believe that it is.
enum Sign {
    /// It has pushed us something, or asked about the room.
    Contact,
    /// It has sent this event, after which, by its own state, the sender is joined.
    JoinedOnABranch(EventIndex),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Waiting {
    since: LogIndex,
    readable_until: LogIndex,
    /// Whether it has acted as a member since, and so needs telling even if it left by itself.
    is_unaware: bool,
}

impl Waiting {
    /// From the layout without `is_unaware`.
    fn upgrade(
        earlier: BTreeMap<OwnedServerName, (LogIndex, LogIndex)>,
    ) -> BTreeMap<OwnedServerName, Self> {
        let upgrade = |(since, readable_until)| Self { since, readable_until, is_unaware: false };
        earlier.into_iter().map(|(server, rows)| (server, upgrade(rows))).collect()
    }
}

pub(crate) struct Removals {
    /// The servers that some head still counts in.
    waiting: Saved<BTreeMap<OwnedServerName, Waiting>>,
    /// The servers that are yet to be pushed their [`Removal::heads`].
    due: Saved<Arc<BTreeSet<OwnedServerName>>>,
    /// What this commit has brought.
    dropped_out: BTreeSet<OwnedServerName>,
    signs: BTreeMap<OwnedServerName, Sign>,
}

impl Removals {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            waiting: Saved::load_or_upgrade(cache, "removals waiting", Waiting::upgrade)?,
            due: Saved::load(cache, "removals due")?,
            dropped_out: BTreeSet::new(),
            signs: BTreeMap::new(),
        })
    }

    pub(crate) fn due(&self) -> Arc<BTreeSet<OwnedServerName>> {
        self.due.clone()
    }

    /// `server` has lost its last member, and the log ends at `log_end`.
    pub(crate) fn begin(&mut self, server: &ServerName, log_end: LogIndex) {
        self.waiting.insert(
            server.to_owned(),
            Waiting { since: log_end, readable_until: log_end, is_unaware: false },
        );
        self.dropped_out.insert(server.to_owned());
    }

    /// `server` is back in the room, or has been shown why it is not.
    pub(crate) fn end(&mut self, server: &ServerName) {
        if self.due.contains(server) {
            Arc::make_mut(&mut self.due).remove(server);
        }
    }

    /// `server` is to be shown why it is out, even if the state says that it left by itself.
    pub(crate) fn mark_unaware(&mut self, server: &ServerName) {
        if let Some(waiting) = self.waiting.get_mut(server) {
            waiting.is_unaware = true;
        }
    }

    fn make_due(&mut self, server: OwnedServerName) {
        if self.due.len() < MAX_DUE && !self.due.contains(&server) {
            Arc::make_mut(&mut self.due).insert(server);
        }
    }
}

impl Part for Removals {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.waiting.save(cache, batch);
        self.due.save(cache, batch);
    }
}

impl Engine {
    pub(crate) fn mark_removal_shown(&mut self, server: &ServerName) {
        self.removals.end(server);
    }

    /// `origin` has acted as a member does. If it is out, it may have lost the reason with a disk.
    pub(crate) fn record_contact_from(&mut self, origin: &ServerName) {
        if self.announced.local_members() > 0 && !self.outbox.destinations().contains(origin) {
            self.removals.signs.entry(origin.to_owned()).or_insert(Sign::Contact);
        }
    }

    /// `event` has come as news. Its server may have joined through one that had not heard
    /// of its ban, and then nobody but that one has ever counted it in.
    pub(crate) fn record_news(&mut self, event: &Event) {
        let server = event.sender().server_name();
        let is_joined =
            event.target() != Some(event.sender()) || event.membership() == Some(Membership::Join);
        if is_joined
            && server != self.identity.server_name
            && !self.outbox.destinations().contains(server)
        {
            self.removals.signs.insert(server.to_owned(), Sign::JoinedOnABranch(event.index));
        }
    }

    /// Brings the removals up to date with the heads, before a commit.
    pub(crate) fn follow_removals(&mut self) -> Result<()> {
        for (server, sign) in std::mem::take(&mut self.removals.signs) {
            if self.removals.waiting.contains_key(&server) {
                self.removals.mark_unaware(&server);
            } else if !self.outbox.destinations().contains(&server) {
                self.heed_sign(server, sign)?;
            }
        }
        let (dropped_out, end) = (std::mem::take(&mut self.removals.dropped_out), self.log.end());
        for (server, waiting) in self.removals.waiting.clone() {
            if self.outbox.destinations().contains(&server) {
                self.removals.waiting.remove(&server);
            } else if end.0 - waiting.since.0 >= MAX_WAIT_IN_ROWS
                && !self.is_fork_unmerged(&server, dropped_out.contains(&server))?
                || !self.some_head_has(&server)?
            {
                self.conclude_removal(server, waiting)?;
            } else if dropped_out.contains(&server) {
                self.write_removal(&server, waiting);
                if self.has_spoken_beside_its_leave(&server)? {
                    self.removals.mark_unaware(&server);
                }
            }
        }
        Ok(())
    }

    /// See [`crate::Room::turn_to_former_members`]. They are shown no more than if we had seen them go.
    pub(crate) fn turn_to_former_members(&mut self) -> Result<()> {
        let rows = self.log.end().0 - self.log.start().0;
        let present = self.log.join_boundary().depth + rows;
        let mut servers = BTreeSet::new();
        for entry in self.current.state().entries(&self.buffer, Prefix::MEMBERS).take(MAX_SEARCHED)
        {
            let entry = entry?;
            if matches!(entry.membership, Some(Membership::Leave | Membership::Ban)) {
                let exit = self.buffer.event(entry.event)?;
                let cited = AuthEvents::load(&self.buffer, &exit.auth)?;
                let join = cited
                    .in_slot(entry.slot)
                    .filter(|_| exit.depth_after(MAX_WAIT_IN_ROWS) > present);
                let join = join.filter(|it| it.membership() == Some(Membership::Join));
                servers.extend(join.map(|join| join.sender().server_name().to_owned()));
            }
        }
        for server in servers {
            if self.state().full().is_some()
                && server != self.identity.server_name
                && !self.outbox.destinations().contains(&server)
                && Removal::read(self.cache(), &server)?.is_none()
            {
                let (since, readable_until) = (self.log.end(), LogIndex::MIN);
                self.conclude_removal(server, Waiting { since, readable_until, is_unaware: true })?;
            }
        }
        Ok(())
    }

    /// Before a new participation, whose heads are not for those who were put out in this one.
    pub(crate) fn conclude_removals(&mut self) -> Result<()> {
        self.removals
            .waiting
            .clone()
            .into_iter()
            .try_for_each(|(server, it)| self.conclude_removal(server, it))
    }

    fn heed_sign(&mut self, server: OwnedServerName, sign: Sign) -> Result<()> {
        let earlier = Removal::read(self.cache(), &server)?;
        let since = match sign {
            Sign::JoinedOnABranch(event) => self.start_of_new_wait(event, earlier.as_ref())?,
            Sign::Contact => None,
        };
        if let Some(since) = since {
            let readable_until = earlier.map_or(LogIndex::MIN, |earlier| earlier.readable_until);
            let waiting = Waiting { since, readable_until, is_unaware: true };
            self.removals.waiting.insert(server, waiting);
        } else if let Sign::JoinedOnABranch(event) = sign
            && let Some((row, bar)) = self.first_bar_to(event, earlier.is_some())?
            && earlier.as_ref().is_none_or(|earlier| !earlier.covers(bar))
        {
            let readable_until = earlier.map_or(LogIndex::MIN, |earlier| earlier.readable_until);
            let (heads, events_end) = (vec![bar], EventIndex(bar.0 + 1));
            let removal = Removal { heads, log_end: row.next(), events_end, readable_until };
            self.save_removal(&server, &removal);
            self.removals.make_due(server);
        } else if earlier.is_some() {
            self.removals.make_due(server);
        }
        Ok(())
    }

    /// The row from which to wait for heads that leave the sender of `event` out, if their server earns newer ones.
    ///
    /// Anybody who was ever let in can make events on old parents for ever. In a public room they
    /// could see our heads anyway, by joining under another name. In any other they earn them only
    /// for a recent event that keeps them out and that they have not been shown, and only for as
    /// many rows after it as a member who is banned. A new join begins a participation that has
    /// been shown nothing, and that would not count the old heads.
    fn start_of_new_wait(
        &mut self,
        event: EventIndex,
        earlier: Option<&Removal>,
    ) -> Result<Option<LogIndex>> {
        let (state, end) = (self.current.state(), self.log.end());
        if self.join.is_partial() {
            return Ok(None);
        } else if self.is_public_in(state)? {
            return Ok(Some(end));
        }
        // A join also loses to a change of the join rule that it crossed.
        let event = self.buffer.event(event)?;
        let member = Slot::member(event.sender());
        let standing = state.get(&self.buffer, member)?;
        let is_return = standing.is_some_and(|it| event.auth.contains(&it.event));
        let rule =
            (earlier.is_none() || is_return).then(|| Slot::of(StateEventType::RoomJoinRules));
        // A knock or an invite that it has been shown did not tell it that a later join has lost.
        let is_put_out = standing
            .is_some_and(|it| matches!(it.membership, Some(Membership::Leave | Membership::Ban)));
        let shown = earlier.filter(|_| is_put_out && event.membership() != Some(Membership::Join));
        for slot in [member].into_iter().chain(rule) {
            if let Some(entry) = state.get(&self.buffer, slot)?
                && shown.is_none_or(|shown| !shown.covers(entry.event))
                && let Some(row) = self.buffer.meta(entry.event)?.log_index
                && end.0.saturating_sub(row.0) < MAX_WAIT_IN_ROWS
            {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    fn conclude_removal(&mut self, server: OwnedServerName, waiting: Waiting) -> Result<()> {
        self.removals.waiting.remove(&server);
        match self.closing_alone(&server, waiting)? {
            Some(removal) => self.save_removal(&server, &removal),
            None => self.write_removal(&server, waiting),
        }
        if waiting.is_unaware || !has_left_by_itself(&self.buffer, self.current.state(), &server)? {
            self.removals.make_due(server);
        }
        Ok(())
    }

    fn write_removal(&mut self, server: &ServerName, Waiting { readable_until, .. }: Waiting) {
        let (heads, events_end) = (self.heads.indexes().collect(), self.buffer.events_end());
        let removal = Removal { heads, log_end: self.log.end(), events_end, readable_until };
        self.save_removal(server, &removal);
    }

    /// Even a redacted member event names its user. So once others have entered a closed room, a former member
    /// is shown only what there was when it dropped out. So it is if it needs no more. A server that we did not
    /// count in, and that anybody could have made join on old parents, is shown only the event that keeps it out.
    fn closing_alone(&mut self, server: &ServerName, waiting: Waiting) -> Result<Option<Removal>> {
        let (Waiting { since, readable_until, .. }, now) = (waiting, self.current.state());
        let (was_member, is_closed) = (readable_until == since, !self.is_public_in(now)?);
        let last = LogIndex(since.0.saturating_sub(was_member.into()));
        let Some(row) = self.buffer.log_row(last)?.filter(|_| is_closed) else { return Ok(None) };
        let own = self.buffer.meta(row.event)?.state_after().filter(|_| !was_member);
        let then = own.unwrap_or(row.state.known());
        let changes = then.diff(&self.buffer, now, Prefix::MEMBERS)?;
        let have_others_entered = changes.iter().filter_map(|change| change.new).any(|member| {
            !matches!(member.membership, Some(Membership::Leave | Membership::Ban))
                && !Prefix::server(server).contains(&member.slot)
        });
        if was_member {
            let earlier = Removal::read(self.cache(), server)?;
            let Some(earlier) = earlier.filter(|it| it.readable_until == since) else {
                return Ok(None);
            };
            let is_enough = have_others_entered || self.counts_all_heads(server, &earlier, then)?;
            return Ok(is_enough.then_some(earlier));
        }
        let (heads, events_end) = (vec![row.event], EventIndex(row.event.0 + 1));
        let earlier = Removal::read(self.cache(), server)?.filter(|it| it.covers(row.event));
        let removal =
            earlier.unwrap_or(Removal { heads, log_end: since.next(), events_end, readable_until });
        Ok(have_others_entered.then_some(removal))
    }

    /// Whether `server` needs no merge to count the heads of `removal`, which followed the state `before`. They are
    /// all deeper than its joins, and it has changed no membership since.
    fn counts_all_heads(
        &mut self,
        server: &ServerName,
        removal: &Removal,
        before: State,
    ) -> Result<bool> {
        let mut shallowest = u64::MAX;
        for &head in &removal.heads {
            shallowest = shallowest.min(self.buffer.event(head)?.depth());
        }
        let mut states = vec![before];
        for &head in &removal.heads {
            states.extend(self.buffer.meta(head)?.state_after());
        }
        for state in states {
            for entry in state.entries(&self.buffer, Prefix::server(server)) {
                let entry = entry?;
                if entry.membership == Some(Membership::Join)
                    && self.buffer.event(entry.event)?.depth() >= shallowest
                {
                    return Ok(false);
                }
            }
        }
        for row in (removal.readable_until.0..self.log.end().0).map(LogIndex) {
            let Some(row) = self.buffer.log_row(row)? else { continue };
            let event = self.buffer.event(row.event)?;
            if event.membership().is_some() && event.sender().server_name() == server {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn save_removal(&mut self, server: &ServerName, removal: &Removal) {
        self.buffer.batch.set_room_field(
            self.buffer.cache.number,
            &Removal::field(server),
            removal,
        );
    }

    /// A server that has lost its leave with a disk goes on from before it.
    fn has_spoken_beside_its_leave(&mut self, server: &ServerName) -> Result<bool> {
        let outside = self.outside_tips_of(server)?.into_iter().map(|(tip, it)| (tip, it.after));
        for (head, state) in self.heads.indexes().zip(self.heads.states()).chain(outside) {
            if self.buffer.event(head)?.sender().server_name() == server
                && state.tally(&self.buffer, Prefix::server(server))?.joined > 0
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a branch is still shallower than the heads were when `server` dropped out. It may have joined
    /// on the deeper one, and then counts the other only once that is merged, however long it takes to arrive.
    fn is_fork_unmerged(
        &mut self,
        server: &ServerName,
        has_just_dropped_out: bool,
    ) -> Result<bool> {
        if self.heads.states().min() == self.heads.states().max() {
            return Ok(false);
        }
        let then = match has_just_dropped_out {
            true => self.heads.indexes().collect(),
            false => Removal::read(self.cache(), server)?.map(|it| it.heads).unwrap_or_default(),
        };
        let depth = |head| Ok(self.buffer.event(head)?.depth());
        let then = then.into_iter().map(depth).collect::<Result<Vec<_>>>()?;
        let now = self.heads.indexes().map(depth).collect::<Result<Vec<_>>>()?;
        Ok(now.iter().min() < then.iter().max())
    }

    fn some_head_has(&mut self, server: &ServerName) -> Result<bool> {
        if self.awaits_merge(server)? {
            return Ok(true);
        }
        for state in self.heads.states() {
            if state.tally(&self.buffer, Prefix::server(server))?.joined > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a merge is to come that `server` needs, as it has gone on outside the room. It may
    /// not count a head that is shallower than its own, but a merge is deep enough.
    fn awaits_merge(&mut self, server: &ServerName) -> Result<bool> {
        let is_forked = self.heads.states().min() != self.heads.states().max();
        for (tip, _) in self.outside_tips_of(server)? {
            let depth = self.buffer.event(tip)?.depth();
            for head in self.heads.indexes() {
                if self.heads.is_uncounted(tip)
                    || is_forked && self.buffer.event(head)?.depth() < depth
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub(crate) fn is_public_in(&self, state: State) -> Result<bool> {
        is_public_in(&self.buffer, state)
    }
}

pub(crate) fn is_public_in<G: Graph>(graph: &G, state: State) -> Result<bool, G::Error> {
    let rules = state.event(graph, Slot::of(StateEventType::RoomJoinRules))?;
    Ok(rules.is_some_and(|rules| lets_anybody_join(&rules)))
}

/// Whether `state` has members on `server`, and each of them left of their own accord.
pub(crate) fn has_left_by_itself<G: Graph>(
    graph: &G,
    state: State,
    server: &ServerName,
) -> Result<bool, G::Error> {
    let mut members = 0;
    for entry in state.entries(graph, Prefix::server(server)) {
        let event = graph.event(entry?.event)?;
        members += 1;
        if members > MAX_MEMBERS || event.target() != Some(event.sender()) {
            return Ok(false);
        }
    }
    Ok(members > 0)
}
