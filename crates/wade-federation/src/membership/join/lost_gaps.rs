//! Joining again once the room has built on a gap that nobody serves (ruling 31; journal/derived-states.md).
//!
//! Its events may have expired at every peer while we were away. All that follows them is then
//! [cut off](wade_rooms::Status::cut_off), and only a join can give us a state again. But any member can cut its
//! own events off. So every witness that answers must have built on the gap, and other members are asked only
//! once the witnesses have long been silent.

use std::{iter, sync::Arc, time::Duration};

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::time::{self, Instant};
use wade_graph::{Event, Slot};
use wade_keys::Witnesses;
use wade_resync::{
    failure::Result,
    peer_client::{Copies, Question},
};
use wade_rooms::{Arrival, Room, View};
use wade_store::joins::BegunJoin;
use wade_tasks::{Backoff, joined, spawn, spawn_worker};

use super::confirmation::{FIRST_BYTE, PANEL, is_news_to_us, our_members};
use crate::membership::{Remote, content_of, membership_at_peer::MembershipAtPeer};

const BETWEEN_ROUNDS: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_hours(1));
/// While more and more is cut off, the room may have begun to build on it.
const WHILE_IT_GROWS: Duration = Duration::from_secs(30);
/// How long a peer's heads have to find their way back to the gap.
const TO_TRACE_HEADS: Duration = Duration::from_secs(2);
/// At how many of a peer's heads its state is asked for. One may be an event of ours that it has not merged yet.
const MAX_HEADS: usize = 3;
/// No event cites more.
const MAX_OWN_HEADS: usize = 20;
/// How often a resident is asked whether it has taken what our users have said.
const BETWEEN_QUESTIONS: Duration = Duration::from_secs(1);

impl Remote {
    pub(crate) async fn watch_lost_gaps(self) {
        loop {
            for room in self.rooms.awaiting_rejoin().await {
                let remote = self.clone();
                spawn_worker("lost gap", async move {
                    tokio::select! {
                        _ = room.until(|status| !status.is_cut_off()) => {}
                        () = remote.watch_gap(&room) => {}
                    }
                });
            }
        }
    }

    async fn watch_gap(&self, room: &Room) {
        let (mut pause, mut last_heard) = (Duration::ZERO, Instant::now());
        loop {
            let cut_off = room.status().cut_off;
            pause = BETWEEN_ROUNDS.after(pause);
            let more = async {
                time::sleep(WHILE_IT_GROWS).await;
                room.until(|status| status.cut_off > cut_off).await
            };
            time::timeout(pause, more).await.ok();
            if let Err(failure) = self.rejoin_if_built_on(room, &mut last_heard).await {
                tracing::warn!(room = %room.id(), "we cannot join again past a gap: {failure}");
            }
        }
    }

    async fn rejoin_if_built_on(&self, room: &Room, last_heard: &mut Instant) -> Result<()> {
        let (witnesses, status) = (Witnesses::of(room).await?, room.status());
        let witnesses = witnesses.all().filter(|it| **it != status.us).cloned().collect();
        let mut answers = self.ask_about_gap(room, witnesses).await;
        if !answers.is_empty() {
            *last_heard = Instant::now();
        } else if last_heard.elapsed() >= self.rejoin_after / 2 {
            let members = status.destinations.servers().cloned().sample(&mut rand::rng(), PANEL);
            answers = self.ask_about_gap(room, members).await;
        }
        if answers.is_empty() || answers.iter().any(|&(_, has_built)| !has_built) {
            return Ok(());
        }
        let residents = Vec::from_iter(answers.into_iter().map(|(server, _)| server));
        tracing::warn!(room = %room.id(), ?residents, "the room has built on events that nobody serves");
        let Some(member) = self.member_to_join_again(&residents[0], room).await? else {
            return Ok(());
        };
        if let Err(failure) = self.hand_over_our_events(&residents[0], room, &member).await {
            tracing::warn!(room = %room.id(), "we cannot hand over our last events: {failure}");
        }
        // That may have taken long enough for a kick.
        match self.member_to_join_again(&residents[0], room).await? {
            Some(member) => self.join_past_gap(room, &member, residents).await,
            None => Ok(()),
        }
    }

    /// The room still counts our other users in, so one join is enough.
    async fn member_to_join_again(
        &self,
        resident: &OwnedServerName,
        room: &Room,
    ) -> Result<Option<Arc<Event>>> {
        for member in our_members(room).await? {
            if self.may_join_again(resident, room, &member).await? {
                return Ok(Some(member));
            }
        }
        Ok(None)
    }

    /// After the new join nothing of ours will cite our present heads, so `resident` must have them first.
    /// Synapse drops a pushed event whose parents it has purged, but keeps one that it has fetched. So
    /// they are followed by a dummy event, as deep as its own heads: it fetches no parents below its purge.
    /// If it does not take that in time, repair goes on offering it as a tip.
    async fn hand_over_our_events(
        &self,
        resident: &OwnedServerName,
        room: &Room,
        member: &Event,
    ) -> Result<()> {
        let peer = self.peer_clients.source(room, resident.clone());
        let peer = &peer;
        let holds = |id: OwnedEventId| async move {
            peer.ask(Question::Event(id, Copies::Any)).await.is_ok()
        };
        let mut lacks_any = false;
        // Another server's event may follow ours.
        for head in room.read(|view| view.head_ids(MAX_OWN_HEADS)).await? {
            lacks_any = lacks_any || !holds(head).await;
        }
        if !lacks_any {
            return Ok(());
        }
        let MembershipAtPeer::Welcome(terms) =
            self.regard(resident, room.id(), member.sender()).await
        else {
            return Ok(());
        };
        let dummy = room.merge_heads_deeper_than(terms.depth).await?;
        let deadline = Instant::now() + self.rejoin_after / 4;
        while Instant::now() < deadline && !holds(dummy.clone()).await {
            time::sleep(BETWEEN_QUESTIONS).await;
        }
        Ok(())
    }

    /// Those of `servers` that answer, each with whether it has built on the gap.
    async fn ask_about_gap(
        &self,
        room: &Room,
        servers: Vec<OwnedServerName>,
    ) -> Vec<(OwnedServerName, bool)> {
        let answers = join_all(servers.iter().map(|it| self.has_built_on_gap(it, room))).await;
        iter::zip(servers, answers).filter_map(|(server, it)| Some((server, it.ok()?))).collect()
    }

    /// Whether all the heads of `server` are cut off here, or its state has a change that is. A head may
    /// have merged an event that we sent on our old state, and so have a way back.
    async fn has_built_on_gap(&self, server: &OwnedServerName, room: &Room) -> Result<bool> {
        let peer = self.peer_clients.source(room, server.clone());
        let heads = peer.heads(&self.identity.server_name).await?.heads;
        let (all, cut_off) = (heads.clone(), room.status().cut_off);
        let lacking = room.read(move |view| view.lacking(all)).await?;
        if !lacking.is_empty() {
            let fetched = peer.fetch(lacking).await.unwrap_or_default();
            room.receive(fetched, server.clone(), Arrival::Pushed).await.ok();
            time::timeout(TO_TRACE_HEADS, room.until(|it| it.cut_off > cut_off)).await.ok();
        }
        if room.are_cut_off(heads.clone()).await? {
            return Ok(true);
        }
        let changes = room.cut_off_changes().await?;
        if changes.is_empty() {
            return Ok(false);
        }
        for head in heads.iter().take(MAX_HEADS) {
            let state = peer.state_ids(head, FIRST_BYTE).await;
            if state.is_ok_and(|state| changes.iter().any(|it| state.named().contains(it))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `resident` has the user in by `member` too. To join again would undo a kick in the gap.
    async fn may_join_again(
        &self,
        resident: &OwnedServerName,
        room: &Room,
        member: &Arc<Event>,
    ) -> Result<bool> {
        let MembershipAtPeer::Welcome(terms) =
            self.regard(resident, room.id(), member.sender()).await
        else {
            return Ok(false);
        };
        let member = member.clone();
        let is_unchanged = move |view: &View| -> Result<_> {
            let cited = view.find_in_slot(&terms.auth_events, Slot::member(member.sender()))?;
            Ok(!is_news_to_us(view, &terms, &member)?
                && cited.is_none_or(|it| it.membership() == member.membership()))
        };
        room.read(is_unchanged).await
    }

    async fn join_past_gap(
        &self,
        room: &Room,
        member: &Event,
        residents: Vec<OwnedServerName>,
    ) -> Result<()> {
        let (user, content) = (member.sender().to_owned(), content_of(member));
        // The user's own choice of witnesses holds for the new participation too.
        let via = [&residents, &*room.status().via].concat();
        let join = BegunJoin { room: room.id().to_owned(), user, via, content };
        room.give_up_participation().await?;
        // It ends this watch.
        joined(spawn(self.clone().make_joins_again(room.clone(), vec![join]))).await
    }
}
