//! One comparison with one peer, and the repair that follows from it.
//!
//! A peer's heads are only hints. Whatever they lead to goes the way of a transaction from that
//! peer, so a liar gains nothing that it could not have had by pushing.

use std::{ops::Range, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::{sync::Notify, time};
use wade_graph::{Event, EventHash, Graph, Verified};
use wade_keys::Witnesses;
use wade_protocol::{Extension, heads};
use wade_resync::{
    failure::{Failure, Result},
    peer_client::{Copies, MAX_HEADS, PeerClient, Question},
};
use wade_rooms::{
    Disclosed, HeadStatus, JoinBoundary, LaggingPeer, LogIndex, Missed, Room, TipCursor, View,
    is_dummy,
};

use super::{
    Shared,
    head_digests::is_level,
    machine::{Outcome, RoundKind},
};
use crate::transaction::{MAX_PDUS, Transaction, says_busy};

/// What one visit may cost. The next goes on from there.
pub(super) const MAX_PAGES: usize = 2000;
const MAX_FETCHED_HEADS: usize = 8;
/// Once one of its users is back, the state brings the others.
const MAX_REMINDED: usize = 4;

/// A plain peer takes one transaction of ours at a time, and delivery may have one under way.
const PUSH_ATTEMPTS: u32 = 4;
const PUSH_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct Round {
    pub(super) room: Room,
    pub(super) peer: OwnedServerName,
    pub(super) shared: Arc<Shared>,
}

/// Some of the tips in the short lists, and a place among the spare ones.
pub(super) struct PushedTips {
    pub(super) tips: Vec<EventHash>,
    pub(super) spare_until: TipCursor,
}

/// A peer's heads, sorted by what they are to us.
struct Difference {
    lacking: Vec<OwnedEventId>,
    /// Those that we have and do not count.
    below_join: Vec<Arc<Event>>,
    /// Whether it names every head of ours. Only then is an old head news: otherwise the peer may
    /// just be behind.
    has_all_ours: bool,
}

impl Round {
    pub(super) async fn make(&self, kind: RoundKind) -> Result<Outcome> {
        if matches!(kind, RoundKind::PushToPlain(_)) {
            let status = self.room.status();
            if status.removed.contains(&self.peer) {
                return self.show_removal().await;
            } else if status.local_members == 0 {
                // A plain peer shows its heads only to a server with a member.
                return self.introduce().await.map(|()| Outcome::Level);
            }
        }
        if kind == RoundKind::Compare && is_level(&self.shared, &self.room, &self.peer).await {
            return Ok(Outcome::Level);
        }
        let outcome = self.compare(kind).await;
        let is_refused =
            |failure: &Failure| matches!(failure.denial().map(u16::from), Some(403 | 404));
        if let Some(failure) = outcome.as_ref().err().filter(|failure| is_refused(failure)) {
            // A peer that takes our transactions does not shun us. It may have put our users out.
            let is_taken = self.introduce().await.is_ok();
            if is_taken && failure.denial().is_some_and(|status| status == 403) {
                self.doubt_our_join().await?;
            }
        }
        outcome
    }

    /// Nobody need tell us of a ban, so the room's servers are asked whether they still count us in.
    async fn doubt_our_join(&self) -> Result<()> {
        let status = self.room.status();
        if status.unconfirmed.is_none() && !status.via.is_empty() && status.acl.allows(&status.us) {
            let members = self.room.read(move |view| view.members_on(&status.us, 1)).await?;
            if let Some(member) = members.first() {
                self.room.doubt_join(member.index).await?;
            }
        }
        Ok(())
    }

    async fn compare(&self, kind: RoundKind) -> Result<Outcome> {
        let (heads, tips, counts_us_out) = match &kind {
            RoundKind::Follow(claim) => (claim.heads.clone(), claim.tips.clone(), false),
            RoundKind::Compare | RoundKind::PushToPlain(_) => {
                let _turn = self.shared.asking.acquire().await;
                let answer = self.source(&self.peer).heads(&self.shared.us).await?;
                // Between a server that is out and any other, nobody follows up the heads named.
                if answer.is_out || self.is_out_with_more_than(&answer.heads).await? {
                    self.introduce().await.ok();
                }
                (answer.heads, answer.tips, answer.is_caller_out)
            }
        };
        let mut difference = self.difference(&heads).await?;
        if !difference.lacking.is_empty() {
            // Pulling would tell a server that is out what our heads are now.
            if self.fails_to_come(&heads).await?
                && !matches!(kind, RoundKind::PushToPlain(_))
                && self.room.status().destinations.contains(&self.peer)
                && let Err(failure) = self.pull(&heads).await
            {
                // The standard requests may still work.
                tracing::info!(room = %self.room.id(), "a backlog was not pulled: {failure}");
            }
            self.fetch(self.difference(&heads).await?).await?;
            difference = self.difference(&heads).await?;
        }
        if self.is_to_be_cited(&difference).await? {
            for head in difference.below_join.iter().take(MAX_FETCHED_HEADS) {
                self.room.add_uncounted_head(head.index, self.peer.clone()).await?;
            }
        }
        self.fetch_tips(tips).await?;
        // Its heads may leave us in all the same, since we never set our own join aside.
        if counts_us_out && difference.lacking.is_empty() {
            self.doubt_our_join().await?;
        }
        Ok(match kind {
            RoundKind::PushToPlain(stretch) => self.push(&heads, stretch).await?,
            _ if difference.lacking.is_empty() => Outcome::Level,
            _ => Outcome::Fruitless,
        })
    }

    async fn is_out_with_more_than(&self, heads: &[OwnedEventId]) -> Result<bool> {
        Ok(self.room.status().local_members == 0 && !self.difference(heads).await?.has_all_ours)
    }

    pub(super) async fn heads_after_restart(&self) -> Result<heads::Response> {
        self.source(&self.peer).heads_after_restart(&self.shared.us).await
    }

    /// For a peer that has not heard that we are in the room, or that it is itself. Our heads lead
    /// to both joins. Its users' joins come too, in case it has lost the room with its disk.
    async fn introduce(&self) -> Result<()> {
        let peer = self.peer.clone();
        let list = move |view: &View| -> Result<_> {
            if !view.is_open_to(&peer)? {
                return Ok(Vec::new());
            }
            let mut events = Vec::new();
            for join in view.members_on(&peer, MAX_REMINDED)? {
                events.extend(view.copy_for(&peer, join)?);
            }
            // Nobody pulls from a server that is out, so it has no other way to pass its heads on.
            let status = view.status();
            let most = if status.local_members == 0 {
                usize::MAX
            } else {
                MAX_PDUS as usize - MAX_REMINDED
            };
            for &head in status.heads.iter().rev().take(most) {
                events.extend(view.copy_for(&peer, view.event(head)?)?);
            }
            Ok(events)
        };
        self.send(&self.room.read(list).await?).await
    }

    /// Gets what we lack of `heads` at once, and waits for their ancestors unless the room stands
    /// still for `timeout`. Says whether we have them all. `seen_all` is notified as soon as nothing
    /// that the peer has is unknown to us.
    pub(super) async fn catch_up_with(
        &self,
        heads: &[OwnedEventId],
        timeout: Duration,
        seen_all: &Notify,
    ) -> Result<bool> {
        if self.shared.peer_clients.keys.shares(&self.peer, Extension::Heads)
            && self.pull(heads).await?
        {
            seen_all.notify_one();
        }
        self.fetch(self.difference(heads).await?).await?;
        let mut status = self.room.watch();
        loop {
            let is_any_spooled = self.shared.inbox.spool.has_more_for(&self.room);
            let is_awaiting_any = status.borrow_and_update().pending > 0 || is_any_spooled;
            if self.difference(heads).await?.lacking.is_empty() {
                return Ok(true);
            } else if !is_awaiting_any || time::timeout(timeout, status.changed()).await.is_err() {
                return Ok(false);
            }
        }
    }

    /// Those of `heads` that are not in our graph.
    pub(super) async fn lacking(&self, heads: &[OwnedEventId]) -> Result<Vec<OwnedEventId>> {
        Ok(self.difference(heads).await?.lacking)
    }

    async fn difference(&self, heads: &[OwnedEventId]) -> Result<Difference> {
        let heads = heads.to_vec();
        let sort = move |view: &View| {
            let heads = view.through_outsiders(heads)?;
            let has_all_ours = view.head_ids(MAX_HEADS)?.iter().all(|ours| heads.contains(ours));
            let (mut lacking, mut below_join) = (Vec::new(), Vec::new());
            for head in heads {
                match view.head_status(&head)? {
                    HeadStatus::Known => {}
                    HeadStatus::Lacking => lacking.push(head),
                    HeadStatus::BelowJoin(event) => below_join.push(event),
                }
            }
            Ok(Difference { lacking, below_join, has_all_ours })
        };
        self.room.read(sort).await
    }

    /// Gets the heads themselves. The room then asks for their parents, as for any event's.
    async fn fetch(&self, difference: Difference) -> Result<()> {
        // Whoever names an old head, it may bring a change. A member could have pushed it as well.
        let wants_old = difference.has_all_ours;
        let boundary = self.room.status().join_boundary;
        // One that came with a state, or as an auth event, would be left out of any answer.
        self.room.receive_held(difference.lacking.clone(), self.peer.clone()).await?;
        let asked = Vec::from_iter(difference.lacking.iter().take(MAX_FETCHED_HEADS).cloned());
        let (mut events, mut unusable) = self.fetch_some(asked).await?;
        // Our next event must follow one that we have lost, however old that seems.
        let is_behind = self.room.status().catching_up.is_some();
        let is_lost =
            |event: &Verified| is_behind && event.sender().server_name() == self.shared.us;
        let too_old =
            events.extract_if(.., |it| !wants_old && boundary.is_after(it) && !is_lost(it));
        unusable.extend(too_old.map(|event| event.id().to_owned()));
        self.room.note_unusable_heads(&self.peer, &unusable);
        if !events.is_empty() {
            self.shared.inbox.spool.receive(&self.room, events, &self.peer, None).await?;
        }
        Ok(())
    }

    async fn fetch_tips(&self, tips: Vec<OwnedEventId>) -> Result<()> {
        if self.lacking_tips(tips.clone()).await?.is_empty() {
            return Ok(());
        }
        self.let_streams_deliver().await;
        let (tips, _) = self.fetch_some(self.lacking_tips(tips).await?).await?;
        Ok(self.room.receive_tips(tips, self.peer.clone()).await?)
    }

    /// In random order, so that those which the peer withholds do not keep us from the others.
    async fn lacking_tips(&self, tips: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>> {
        let mut lacking = self.room.read(move |view| view.lacking(tips)).await?;
        lacking.shuffle(&mut rand::rng());
        Ok(lacking)
    }

    /// Also gives those that the peer denies, or of which it has no copy that we can use.
    async fn fetch_some(
        &self,
        ids: Vec<OwnedEventId>,
    ) -> Result<(Vec<Verified>, Vec<OwnedEventId>)> {
        let (mut events, mut unusable) = (Vec::new(), Vec::new());
        for id in ids.into_iter().take(MAX_FETCHED_HEADS) {
            match self.source(&self.peer).ask(Question::Event(id.clone(), Copies::Any)).await {
                Ok(answer) if answer.events.is_empty() => {
                    let copy = id.clone();
                    let is_held = self.room.read(move |view| view.find(&copy)).await?.is_some();
                    unusable.extend((!is_held).then_some(id));
                }
                Ok(answer) => events.extend(answer.events),
                Err(failure) if failure.denial().is_some_and(|it| it == 404) => unusable.push(id),
                // A 403 is about us, and any other refusal is about the one event.
                Err(failure) if failure.status().is_some_and(|status| status != 403) => {}
                Err(failure) if events.is_empty() => return Err(failure),
                Err(_) => break,
            }
        }
        Ok((events, unusable))
    }

    /// Whether we are to cite the peer's heads from before our join, since it may never merge them
    /// itself. Our user will sign that, so it takes the word of a witness.
    async fn is_to_be_cited(&self, difference: &Difference) -> Result<bool> {
        let has_more = !difference.lacking.is_empty() || !difference.below_join.is_empty();
        Ok(has_more
            && difference.has_all_ours
            && Witnesses::of(&self.room).await?.all().any(|witness| *witness == self.peer))
    }

    /// Pushes a server that has been put out the heads that leave it out.
    async fn show_removal(&self) -> Result<Outcome> {
        let peer = self.peer.clone();
        let list = move |view: &View| -> Result<_> {
            let (heads, mut copies) = (view.removal(&peer)?.map(|it| it.heads), Vec::new());
            for head in heads.into_iter().flatten().rev() {
                copies.extend(view.copy_for(&peer, view.event(head)?)?);
            }
            Ok(copies)
        };
        self.send(&self.room.read(list).await?).await?;
        self.room.mark_removal_shown(self.peer.clone()).await?;
        Ok(Outcome::Level)
    }

    /// A plain peer cannot be told our tips, and nothing shows which it has, so it is pushed them: those
    /// that are `due`, and the next spare ones. Says what it has had.
    pub(super) async fn push_tips(&self, due: PushedTips) -> Result<PushedTips> {
        let PushedTips { mut tips, mut spare_until } = due;
        let (peer, mut all) = (self.peer.clone(), tips.clone());
        let choose = move |view: &View| -> Result<_> {
            let spare = view.spare_tips(spare_until)?;
            all.extend(spare.iter().map(|&(tip, _)| tip));
            Ok((view.tips_for(&peer, &all)?, spare))
        };
        let ((copies, mut put_off), spare) = self.room.read(choose).await?;
        self.send(&copies).await?;
        let held = self.ask_about_withheld(put_off.clone()).await?;
        put_off.retain(|tip| !held.contains(tip));
        put_off.extend(self.dummies_not_taken(&copies).await);
        tips.retain(|tip| !put_off.contains(tip));
        if let Some(&(_, past)) = spare.iter().take_while(|it| !put_off.contains(&it.0)).last() {
            spare_until = past;
        }
        Ok(PushedTips { tips, spare_until })
    }

    /// A dummy of ours among the tips [hands over](wade_rooms::Room::merge_heads_deeper_than) what our users said
    /// before we joined again. Synapse may acknowledge it and drop it, so it is due until the peer serves it.
    async fn dummies_not_taken(&self, tips: &[Disclosed]) -> Vec<EventHash> {
        let ours = tips.iter().filter(|it| is_dummy(it) && it.author() == Some(&self.shared.us));
        let mut not_taken = Vec::new();
        for dummy in ours.take(MAX_FETCHED_HEADS) {
            let question = Question::Event(dummy.id().to_owned(), Copies::Any);
            if self.source(&self.peer).ask(question).await.is_err() {
                not_taken.push(dummy.hash());
            }
        }
        not_taken
    }

    /// Asks the peer for a few of the `tips` that we withhold for want of their states, and seeks the states
    /// of those that it denies. Gives those that it has.
    async fn ask_about_withheld(&self, mut tips: Vec<EventHash>) -> Result<Vec<EventHash>> {
        tips.shuffle(&mut rand::rng());
        let peer = self.peer.clone();
        let list = move |view: &View| -> Result<_> {
            let mut stateless = Vec::new();
            for tip in tips {
                if let Some(tip) = view.find(&tip.event_id())?
                    && view.needs_state_for(&peer, &tip)?
                {
                    stateless.push(tip);
                }
            }
            Ok(stateless)
        };
        let mut held = Vec::new();
        for tip in self.room.read(list).await?.into_iter().take(MAX_FETCHED_HEADS) {
            let question = Question::Event(tip.id().to_owned(), Copies::Any);
            match self.source(&self.peer).ask(question).await {
                Ok(_) => held.push(tip.hash()),
                Err(failure) if failure.denial().is_some() => {
                    self.room.seek_state_before(tip.index).await?;
                }
                Err(_) => break,
            }
        }
        Ok(held)
    }

    /// Pushes what the peer lacks of `stretch`, parents first.
    async fn push(&self, heads: &[OwnedEventId], mut stretch: Range<LogIndex>) -> Result<Outcome> {
        // What is withheld until the witnesses are heard must be looked at again.
        let withholds = |view: &View| -> Result<_> {
            Ok(view.status().awaits_witnesses
                || view.status().withholds_from_a_server()
                || view.has_unsettled_guess()?)
        };
        let (mut outcome, mut has_taken_all) = (Outcome::Level, !self.room.read(withholds).await?);
        let acknowledged = stretch.start;
        let dropped = self.dropped_heads(heads, acknowledged).await?;
        if !dropped.is_empty() {
            stretch.start = LogIndex::default();
        }
        for _ in 0..MAX_PAGES {
            let Missed { events, end, has_more } = self.missed(heads, stretch.clone()).await?;
            if !events.is_empty() {
                // The next visit begins with what it has failed on.
                has_taken_all &= self.send_page(&events).await?;
                if has_taken_all {
                    outcome = Outcome::Assisted(end);
                }
            }
            if !has_more {
                break;
            }
            stretch.start = end;
        }
        // Synapse drops a pushed event whose parents it has purged, but keeps one that it has fetched.
        if let Some(head) = dropped.iter().find(|head| !is_dummy(head))
            && self.room.status().is_steady
            // The merge of a fork will cite it anyway.
            && self.room.read(|view| view.fork()).await?.is_none()
        {
            let (room, peer, event) = (self.room.id(), &self.peer, head.id());
            tracing::warn!(%room, %peer, %event, "a peer lacks what it has acknowledged");
            match self.room.merge_heads().await {
                Ok(_) | Err(wade_rooms::Error::Unauthorized(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        // It may have yet to look at what it was pushed just now.
        let settled = if outcome == Outcome::Level { stretch.end } else { acknowledged };
        if has_taken_all && let Err(failure) = self.fill_holes(settled).await {
            tracing::debug!(room = %self.room.id(), "the search for holes will go on later: {failure}");
        }
        Ok(outcome)
    }

    /// Some of our heads that the peer denies having, though it has `acknowledged` the log up to that row.
    /// That `theirs` do not lead to one says too little, since it may have hidden or rejected it.
    async fn dropped_heads(
        &self,
        theirs: &[OwnedEventId],
        acknowledged: LogIndex,
    ) -> Result<Vec<Disclosed>> {
        let (peer, theirs) = (self.peer.clone(), theirs.to_vec());
        let list = move |view: &View| -> Result<_> {
            let mut unnamed = Vec::new();
            // A head of theirs that we lack may descend from all of ours.
            if !view.lacking(theirs.clone())?.is_empty() {
                return Ok(unnamed);
            }
            for &head in &view.status().heads {
                if view.meta(head)?.log_index.is_some_and(|row| row < acknowledged) {
                    unnamed.extend(view.readable_copy_for(&peer, view.event(head)?)?);
                }
            }
            unnamed.retain(|head| theirs.iter().all(|id| id != head.id()));
            unnamed.shuffle(&mut rand::rng());
            Ok(unnamed)
        };
        let mut dropped = Vec::new();
        for head in self.room.read(list).await?.into_iter().take(MAX_FETCHED_HEADS) {
            let question = Question::Event(head.id().to_owned(), Copies::Any);
            match self.source(&self.peer).ask(question).await {
                Ok(_) => {}
                Err(failure) if failure.denial().is_some_and(|it| it == 404) => dropped.push(head),
                Err(_) => break,
            }
        }
        Ok(dropped)
    }

    /// The first page of what the peer lacks `within` the log.
    async fn missed(&self, heads: &[OwnedEventId], within: Range<LogIndex>) -> Result<Missed> {
        let (server, known) = (self.peer.clone(), heads.to_vec());
        let find = move |view: &View| {
            if !view.is_open_to(&server)? {
                return Ok(Missed::default());
            }
            let lagging_peer = LaggingPeer {
                server: &server,
                known: &known,
                join_boundary: JoinBoundary::default(),
            };
            view.missed_by(&lagging_peer, within, MAX_PDUS as usize)
        };
        Ok(self.room.read(find).await?)
    }

    async fn send(&self, events: &[Disclosed]) -> Result<()> {
        for some in events.chunks(MAX_PDUS as usize) {
            self.send_page(some).await?;
        }
        Ok(())
    }

    /// Passes over any event that the peer fails on although it takes an empty transaction, and any
    /// that it is to [get elsewhere](BlankCopies). Says whether there was none.
    pub(super) async fn send_page(&self, events: &[Disclosed]) -> Result<bool> {
        let ids = events.iter().map(|event| event.id().to_owned()).collect();
        let withheld = self.shared.blank_copies.withheld_from(&self.peer, &self.room, ids).await?;
        let events =
            Vec::from_iter(events.iter().filter(|it| !withheld.contains(it.id())).cloned());
        let (mut parts, mut has_taken_all) = (vec![&events[..]], withheld.is_empty());
        while let Some(part) = parts.pop() {
            let Err(failure) = self.send_transaction(part).await else { continue };
            if failure.anybodys_refusal().is_some_and(says_busy) {
                return Err(failure);
            }
            self.send_transaction(&[]).await?;
            if part.len() > 1 {
                let (earlier, later) = part.split_at(part.len() / 2);
                parts.extend([later, earlier]);
            } else {
                tracing::warn!(room = %self.room.id(), "an event is passed over for now: {failure}");
                has_taken_all = false;
                time::sleep(PUSH_PAUSE).await;
            }
        }
        Ok(has_taken_all)
    }

    async fn send_transaction(&self, events: &[Disclosed]) -> Result<()> {
        let (room, peer, count) = (self.room.id(), &self.peer, events.len());
        tracing::debug!(%room, %peer, count, "pushing events that a peer has missed");
        let pdus = events.iter().map(|event| event.json());
        let (transaction, mut attempts) = (Transaction::new(&self.shared.us, pdus), 1..);
        loop {
            match transaction.clone().send(&self.shared.peer_clients.transport, peer).await {
                Err(error)
                    if error.anybodys_refusal().is_some_and(says_busy)
                        && attempts.next() < Some(PUSH_ATTEMPTS) =>
                {
                    time::sleep(PUSH_PAUSE).await;
                }
                outcome => return outcome.map(drop).map_err(Failure::at(peer)),
            }
        }
    }

    pub(super) fn source(&self, server: &OwnedServerName) -> PeerClient {
        self.shared.peer_clients.source(&self.room, server.clone())
    }
}
