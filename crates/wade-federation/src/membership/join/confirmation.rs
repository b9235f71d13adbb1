//! Making sure that the room's servers have our join in their graphs, and joining again if they
//! never will (journal/lost-disks.md).
//!
//! Nobody may take our word for the state at our own join (ruling 9). So if the resident loses the
//! events before it, the join and all that follows it count for nobody but us.

use std::{iter, sync::Arc, time::Duration};

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use ruma::{
    OwnedServerName, ServerName, api::federation::event::get_room_state_ids::v1 as state_ids,
};
use tokio::time::{self, Instant};
use wade_graph::{Draft, Event, EventIndex, Graph, Membership, Slot};
use wade_keys::Witnesses;
use wade_protocol::Extension;
use wade_resync::failure::{Failure, Result};
use wade_rooms::{Room, View};
use wade_store::joins::BegunJoin;
use wade_tasks::{Backoff, joined, spawn, spawn_worker};

use crate::membership::{
    Remote, content_of,
    membership_at_peer::{MembershipAtPeer, Terms},
    omitted::lets_members_join_again,
};

/// How many servers are asked in a round, and how many of them settle the matter at once.
pub(super) const PANEL: usize = 5;
const ENOUGH: usize = 3;
/// With fewer to confirm it, a join is watched for so many times our timeout.
const WATCH: u32 = 15;
/// If only servers that are no witnesses deny it, the witnesses are awaited for so many times our timeout.
const WAIT_FOR_WITNESSES: u32 = 8;
/// Or for this many, if the room may be in working order and our users could not return by themselves.
const WAIT_IN_A_CLOSED_ROOM: u32 = 360;
const LONGEST_PAUSE: Duration = Duration::from_hours(1);
pub(super) const FIRST_BYTE: Duration = Duration::from_secs(45);
/// How many of our users are brought along, and how many changes to each are looked through.
const MAX_MEMBERS: usize = 1000;
const MAX_CHANGES: usize = 16;
const NOT_LET_IN: &str = "The other servers in the room have not accepted the join";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Testimony {
    InGraph,
    /// It knows the state there, but its template ignores the join. It may have set that aside.
    OnlyHeld,
    NotInGraph,
    Abstains,
}

/// What those who deny our join would do with one of our users.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Prospect {
    LetIn,
    KeptOut,
    Unknown,
}

/// How a server is asked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Test {
    /// It is enough that it counts the join, which costs it little to show.
    CountsIt,
    /// We have been waiting long for the state there, so it must be able to tell that.
    KnowsTheState,
}

impl Remote {
    pub(crate) async fn watch_join_confirmations(self) {
        loop {
            for room in self.rooms.awaiting_join_confirmation().await {
                let Some(event) = room.status().unconfirmed else { continue };
                let remote = self.clone();
                spawn_worker("join confirmation", async move {
                    tokio::select! {
                        _ = room.until(|status| status.unconfirmed != Some(event)) => {}
                        () = remote.watch(&room, event) => {}
                    }
                });
            }
        }
    }

    async fn watch(&self, room: &Room, event: EventIndex) {
        let (began, timeout) = (Instant::now(), self.rejoin_after);
        let (mut pause, mut denied_since) = (self.first_pause(), None);
        loop {
            time::sleep(pause).await;
            if let Err(failure) = self.have_rejoin_confirmed(room).await {
                tracing::warn!(room = %room.id(), "what we held before our join stays sealed: {failure}");
            }
            let is_partial = room.status().state.is_partial();
            let is_overdue = is_partial && began.elapsed() >= timeout;
            let test = if is_overdue { Test::KnowsTheState } else { Test::CountsIt };
            let Ok((confirmers, deniers)) = self.canvass(room, event, test).await else { continue };

            let peers = deniers.iter().map(|denier| self.peer_clients.source(room, denier.clone()));
            join_all(peers.map(async |peer| peer.hand_over_join(event).await.ok())).await;

            // A resident that is only cut off will pass our join on, and must be given time to.
            let is_denied = confirmers == 0 && !deniers.is_empty();
            denied_since = is_denied.then(|| denied_since.unwrap_or_else(Instant::now));
            let denied_for = denied_since.map(|since| since.elapsed());
            let is_confirmed =
                confirmers >= ENOUGH || confirmers > 0 && began.elapsed() >= WATCH * timeout;
            let outcome = if let Some(time) = denied_for.filter(|&time| time >= timeout) {
                self.join_afresh(room, event, deniers.clone(), time).await
            } else if is_confirmed && deniers.is_empty() && !is_partial {
                tracing::debug!(room = %room.id(), "the room's servers count our join");
                room.confirm_join(event).await.map_err(Into::into)
            } else if is_confirmed && !is_partial {
                confirm_despite(&deniers, room, event).await
            } else if confirmers == 0 && deniers.is_empty() && began.elapsed() >= timeout {
                room.turn_to_former_members().await.map_err(Into::into)
            } else {
                Ok(())
            };
            if let Err(failure) = outcome {
                tracing::warn!(room = %room.id(), "our join stays in doubt: {failure}");
            }
            let is_in_doubt = is_partial || confirmers == 0 || !deniers.is_empty();
            let is_urgent = is_in_doubt && denied_for.unwrap_or(began.elapsed()) < WATCH * timeout;
            let longest = if is_urgent { timeout / 4 } else { LONGEST_PAUSE };
            pause = Backoff::new(Duration::ZERO, longest).after(pause);
        }
    }

    /// How many servers have `event` in their graphs, and those that have not.
    async fn canvass(
        &self,
        room: &Room,
        event: EventIndex,
        test: Test,
    ) -> Result<(usize, Vec<OwnedServerName>)> {
        let witnesses = Witnesses::of(room).await?;
        let prepare = move |view: &View| -> Result<_> {
            Ok((standing_for(view, event)?, panel(view, event, &witnesses)?))
        };
        let (event, panel) = room.read(prepare).await?;
        let heard =
            join_all(panel.iter().map(|server| self.hear(server, room, &event, test))).await;
        let (mut confirmers, mut holders, mut deniers) = (0, 0, Vec::new());
        for (server, testimony) in iter::zip(panel, heard) {
            match testimony? {
                Testimony::InGraph => confirmers += 1,
                Testimony::NotInGraph => deniers.push(server),
                Testimony::OnlyHeld => holders += 1,
                Testimony::Abstains => {}
            }
        }
        if deniers.is_empty() {
            confirmers += holders;
        }
        tracing::debug!(room = %room.id(), event = %event.id(), confirmers, ?deniers, "asked who has it in their graph");
        Ok((confirmers, deniers))
    }

    async fn hear(
        &self,
        server: &ServerName,
        room: &Room,
        event: &Arc<Event>,
        test: Test,
    ) -> Result<Testimony> {
        let regard = self.regard(server, room.id(), event.sender()).await;
        let is_barred = matches!(regard, MembershipAtPeer::Barred);
        match regard {
            MembershipAtPeer::Ignorant | MembershipAtPeer::Silent => {
                return Ok(Testimony::Abstains);
            }
            MembershipAtPeer::Welcome(terms) if test == Test::CountsIt => {
                let event = event.clone();
                if room.read(move |view| rests_on(view, &terms, &event)).await? {
                    return Ok(Testimony::InGraph);
                }
            }
            MembershipAtPeer::Welcome(_) | MembershipAtPeer::Barred => {}
        }
        // To know the state at the join is no sign of counting it, since the join may be set aside. Most
        // join rules let a member join again. Under partial state we may simply have yet to hear why.
        let user = event.sender().to_owned();
        let if_state_is_known = if room.status().state.is_partial()
            || !room.read(move |view| view.is_listed_as_joined(&user)).await?
        {
            Testimony::InGraph
        } else if is_barred && room.read(lets_members_join_again).await? {
            Testimony::NotInGraph
        } else if self.peer_clients.keys.shares(server, Extension::Heads) {
            self.ask_if_we_are_in(server, room).await
        } else if is_barred {
            Testimony::InGraph
        } else {
            Testimony::OnlyHeld
        };
        // Only the start of the answer is read.
        let request = state_ids::Request::new(event.id().to_owned(), room.id().to_owned());
        let answer = async {
            let begun = self.peer_clients.bulk.begin(server, request, FIRST_BYTE).await?;
            begun.check().await.map_err(Failure::at(server))
        };
        Ok(match answer.await {
            Ok(()) => if_state_is_known,
            Err(failure) => match failure.denial().map(u16::from) {
                Some(403 | 404) => Testimony::NotInGraph,
                _ => Testimony::Abstains,
            },
        })
    }

    /// Only a Wade server can say that we are out. A plain one refuses us the state instead.
    async fn ask_if_we_are_in(&self, server: &ServerName, room: &Room) -> Testimony {
        let source = self.peer_clients.source(room, server.to_owned());
        match source.heads(&self.identity.server_name).await {
            Ok(answer) if answer.is_caller_out => Testimony::NotInGraph,
            Ok(_) => Testimony::InGraph,
            Err(_) => Testimony::Abstains,
        }
    }

    /// Joins our users again through witnesses among the `deniers`, unless the room has removed them
    /// meanwhile. If it has removed them all, no new state will tell them so, and they leave.
    async fn join_afresh(
        &self,
        room: &Room,
        event: EventIndex,
        mut deniers: Vec<OwnedServerName>,
        denied_for: Duration,
    ) -> Result<()> {
        // The new resident will be a witness, which nobody may become by their own word (ruling 9).
        let witnesses = Witnesses::of(room).await?;
        deniers.retain(|denier| witnesses.all().any(|witness| witness == denier));
        if deniers.is_empty() {
            tracing::warn!(room = %room.id(), "no witness is among those that deny our join");
            // Nobody hears our users, and whom to join through is for them to say. But the deniers may
            // be lying while the witnesses are away, and a place in a closed room is hard to get back.
            let status = room.status();
            let is_little_lost = status.state.is_partial() || room.read(View::is_public).await?;
            let wait = if is_little_lost { WAIT_FOR_WITNESSES } else { WAIT_IN_A_CLOSED_ROOM };
            if !status.was_confirmed && denied_for >= wait * self.rejoin_after {
                return leave_all(room, event, &our_members(room).await?).await;
            }
            return Ok(());
        }
        tracing::warn!(room = %room.id(), ?deniers, "nobody has our join in their graph");
        let was_confirmed = room.status().was_confirmed;
        if !was_confirmed {
            room.refute_join(event).await?;
        }
        // The user's own choice of witnesses holds for the new participation too.
        let via = [&deniers, &*room.status().via].concat();
        let members = our_members(room).await?;
        let (mut joins, mut kept_out) = (Vec::new(), 0);
        for member in &members {
            match self.prospect(&deniers, room, member).await? {
                Prospect::LetIn => joins.push(BegunJoin {
                    room: room.id().to_owned(),
                    user: member.sender().to_owned(),
                    via: via.clone(),
                    content: content_of(member),
                }),
                Prospect::KeptOut => kept_out += 1,
                Prospect::Unknown => {}
            }
        }
        // To join again would replace a state that we have worked out by a witness's word. That is for
        // our users to choose, once they see that they are out.
        if was_confirmed {
            kept_out += std::mem::take(&mut joins).len();
        }
        if kept_out == members.len() {
            return leave_all(room, event, &members).await;
        }
        // The first of them ends this watch, and drops the others from our state.
        joined(spawn(self.clone().make_joins_again(room.clone(), joins))).await
    }

    pub(super) async fn make_joins_again(self, room: Room, joins: Vec<BegunJoin>) -> Result<()> {
        let mut begun = Vec::new();
        for join in joins {
            // A leave from here on overtakes the join. The peers chose how long we took till now.
            let (began, user) = (self.begin_join(&join).await?, join.user.clone());
            if room.read(move |view| view.is_listed_as_joined(&user)).await? {
                begun.push((began, join));
            } else {
                self.end_join(&join, began, None).await?;
            }
        }
        let resumed = join_all(begun.into_iter().map(|(at, join)| self.resume(join, at, None)));
        resumed.await.into_iter().collect()
    }

    async fn prospect(
        &self,
        deniers: &[OwnedServerName],
        room: &Room,
        member: &Arc<Event>,
    ) -> Result<Prospect> {
        let mut prospect = Prospect::Unknown;
        for server in deniers {
            // Once the room has counted the join, a server's word ends it only if its kick would.
            let (denier, user) = (server.clone(), member.sender().to_owned());
            if room.status().was_confirmed
                && !room.read(move |view| view.could_remove(&denier, &user)).await?
            {
                continue;
            }
            match self.regard(server, room.id(), member.sender()).await {
                MembershipAtPeer::Welcome(terms) => {
                    let member = member.clone();
                    let may_be_kicked = room.read(move |view| is_news_to_us(view, &terms, &member));
                    return Ok(if may_be_kicked.await? {
                        Prospect::KeptOut
                    } else {
                        Prospect::LetIn
                    });
                }
                MembershipAtPeer::Barred => prospect = Prospect::KeptOut,
                MembershipAtPeer::Ignorant | MembershipAtPeer::Silent => {}
            }
        }
        Ok(prospect)
    }
}

/// Only a witness can keep a join from being confirmed. Other `deniers` are still asked, and handed it.
async fn confirm_despite(
    deniers: &[OwnedServerName],
    room: &Room,
    event: EventIndex,
) -> Result<()> {
    let witnesses = Witnesses::of(room).await?;
    if !room.status().was_confirmed && !deniers.iter().any(|it| witnesses.includes(it)) {
        tracing::debug!(room = %room.id(), ?deniers, "our join counts, though some deny it");
        room.confirm_doubted_join(event).await?;
    }
    Ok(())
}

pub(super) async fn our_members(room: &Room) -> Result<Vec<Arc<Event>>> {
    Ok(room.read(|view| view.members_on(&view.status().us, MAX_MEMBERS)).await?)
}

/// Has our `members` leave, since the room will never have `event` in its graph.
async fn leave_all(room: &Room, event: EventIndex, members: &[Arc<Event>]) -> Result<()> {
    room.refute_join(event).await?;
    for member in members {
        let (user, why) = (member.sender(), [("reason".to_owned(), NOT_LET_IN.into())]);
        room.replace(member.index, Draft::membership(user, user, Membership::Leave, why.into()))
            .await?;
    }
    Ok(())
}

/// The event to ask about. A server shows that it counts a join only while that user may join, so
/// once they are out, the later join of another of our users stands in for theirs.
fn standing_for(view: &View, event: EventIndex) -> Result<Arc<Event>> {
    let (event, status) = (view.event(event)?, view.status());
    if status.state.is_partial() || view.is_listed_as_joined(event.sender())? {
        return Ok(event);
    }
    let others = view.members_on(&status.us, 1)?;
    Ok(others.into_iter().find(|join| join.index > event.index).unwrap_or(event))
}

/// Witnesses first. One that came after `event` may have come through us, and share our fate, unless
/// the room has had `event` in its graph.
fn panel(view: &View, event: EventIndex, witnesses: &Witnesses) -> Result<Vec<OwnedServerName>> {
    let status = view.status();
    let before = view.meta(event)?.state_before().filter(|state| !state.is_partial());
    let before = before.filter(|_| !status.was_confirmed);
    let others = status.destinations.servers().sample(&mut rand::rng(), 4 * PANEL);
    let mut panel = Vec::<OwnedServerName>::new();
    for server in witnesses.all().chain(others) {
        let was_in = before.map(|state| state.known_on(view, server)).transpose()?;
        if was_in.is_none_or(|members| members.joined > 0) && !panel.contains(server) {
            panel.push(server.clone());
        }
    }
    panel.retain(|server| *server != status.us);
    if status.was_confirmed {
        let user = view.event(event)?.sender().to_owned();
        panel.sort_by_cached_key(|server| !view.could_remove(server, &user).unwrap_or(false));
    }
    panel.truncate(PANEL);
    Ok(panel)
}

/// Whether the member event that `terms` cite is `join`, or has followed from it.
fn rests_on(view: &View, terms: &Terms, join: &Event) -> Result<bool> {
    let Some(cited) = view.find_in_slot(&terms.auth_events, Slot::member(join.sender()))? else {
        return Ok(false);
    };
    Ok(view.member_line(cited, MAX_CHANGES)?.iter().any(|member| member.index == join.index))
}

/// Whether `terms` cite a member event of the user that we have not seen. It may be a kick, which
/// joining again would undo. We cannot fetch it from outside, but we know how many others a join cites.
pub(super) fn is_news_to_us(view: &View, terms: &Terms, member: &Event) -> Result<bool> {
    if view.find_in_slot(&terms.auth_events, Slot::member(member.sender()))?.is_some() {
        return Ok(false);
    }
    let mut others = usize::from(terms.has_authoriser);
    for id in member.auth_events() {
        others += usize::from(view.find(id)?.is_some_and(|it| it.membership().is_none()));
    }
    Ok(terms.auth_events.len() > others)
}
