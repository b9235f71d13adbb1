//! Asking a server how far it has come.

use std::time::Duration;

use http::StatusCode;
use rand::seq::{IteratorRandom, SliceRandom};
use ruma::{
    OwnedEventId, OwnedUserId, ServerName,
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth,
        membership::prepare_join_event::v1 as make_join,
    },
    events::StateEventType,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::{EventHash, MAX_PDU_BYTES, Unverified};
use wade_net::Limits;
use wade_protocol::{Extension, heads, missed};
use wade_rooms::{HeadStatus, View};

use super::PeerClient;
use crate::failure::{Failure, Result};

/// The most heads that are named or believed at once.
pub const MAX_HEADS: usize = 100;

/// For how many of our members a plain server is asked for a template, and among how many they are chosen.
const MEMBERS_TO_TRY: usize = 3;
const MEMBERS_TO_DRAW_FROM: usize = 32;

/// For an answer that has one event at most.
pub const TEMPLATE_LIMITS: Limits =
    Limits { timeout: Duration::from_secs(10), max_bytes: 2 * MAX_PDU_BYTES as u64 };

impl PeerClient {
    /// What the server says its heads are. A Wade server hears ours in exchange. A plain one shows
    /// about ten at most, as the parents that it would give to a join by one of our members.
    pub async fn heads(&self, us: &ServerName) -> Result<heads::Response> {
        self.ask_for_heads(us, false).await
    }

    /// [`Self::heads`], and a Wade server also says whether we have lost events of our own.
    pub async fn heads_after_restart(&self, us: &ServerName) -> Result<heads::Response> {
        self.ask_for_heads(us, true).await
    }

    async fn ask_for_heads(&self, us: &ServerName, has_restarted: bool) -> Result<heads::Response> {
        let mut answer = if self.clients.keys.shares(&self.server, Extension::Heads) {
            let peer = self.server.clone();
            let mut request = self.room.read(move |view| our_side_for(view, &peer)).await?;
            request.has_restarted = has_restarted;
            self.send_within(request, TEMPLATE_LIMITS).await?
        } else {
            heads::Response {
                heads: self.heads_of_a_plain_server(us).await?,
                tips: Vec::new(),
                is_out: false,
                is_caller_out: false,
                lacks_own_events: None,
                keyless_from: None,
            }
        };
        answer.heads.truncate(MAX_HEADS);
        answer.tips.truncate(MAX_HEADS);
        self.room.note_heads(&self.server, &answer.heads);
        Ok(answer)
    }

    /// Synapse denies that it has a room for as long as its state there is partial. A room that has
    /// lost events must not take that for the truth, so it asks a question to which Synapse admits it.
    async fn heads_of_a_plain_server(&self, us: &ServerName) -> Result<Vec<OwnedEventId>> {
        let heads = self.parents_of_a_join(us).await;
        let is_denied = heads.as_ref().is_err_and(|it| it.denial() == Some(StatusCode::NOT_FOUND));
        if !is_denied || self.room.status().catching_up.is_none() {
            return heads;
        }
        let create = |view: &View| view.status().state.event(view, StateEventType::RoomCreate);
        let Some(create) = self.room.read(create).await? else { return heads };
        let request = event_auth::Request::new(self.room.id().to_owned(), create.id().to_owned());
        match self.send_within(request, TEMPLATE_LIMITS).await {
            Err(it) if it.status() == Some(StatusCode::FORBIDDEN) && it.denial().is_none() => {
                Err(it)
            }
            // Its state may have turned full in between.
            _ => self.parents_of_a_join(us).await,
        }
    }

    /// The server refuses a member whose removal it holds, and that may be just what we lack. So a few
    /// others are tried too.
    async fn parents_of_a_join(&self, us: &ServerName) -> Result<Vec<OwnedEventId>> {
        let us = us.to_owned();
        let mut joins =
            self.room.read(move |view| view.members_on(&us, MEMBERS_TO_DRAW_FROM)).await?;
        joins.get_mut(1..).unwrap_or_default().shuffle(&mut rand::rng());
        let mut outcome = Err(Failure::NoServers);
        for join in joins.iter().take(MEMBERS_TO_TRY) {
            outcome = self.parents_of_a_join_by(join.sender().to_owned()).await;
            if !outcome.as_ref().is_err_and(|it| it.denial() == Some(StatusCode::FORBIDDEN)) {
                break;
            }
        }
        outcome
    }

    async fn parents_of_a_join_by(&self, member: OwnedUserId) -> Result<Vec<OwnedEventId>> {
        #[derive(Deserialize)]
        struct Template {
            prev_events: Vec<OwnedEventId>,
        }
        let mut request = make_join::Request::new(self.room.id().to_owned(), member);
        request.ver = vec![self.room.version().id()];
        let template =
            serde_json::from_str(self.send_within(request, TEMPLATE_LIMITS).await?.event.get());
        let Template { prev_events } =
            template.map_err(|flaw| Failure::bad_answer(&self.server, flaw))?;
        Ok(prev_events)
    }

    /// The oldest of the events that a Wade server has and we lack. It may have none of our heads,
    /// so we also name those of its `last` page that are in our graph.
    pub async fn missed(&self, last: Vec<Box<RawValue>>) -> Result<missed::Response> {
        let list = move |view: &View| -> Result<_> {
            let mut known = [view.head_ids(MAX_HEADS)?, view.milestones()?].concat();
            for event in last.iter().filter_map(|pdu| Unverified::parse(view.version(), pdu).ok()) {
                if matches!(view.head_status(event.id())?, HeadStatus::Known) {
                    known.push(event.id().to_owned());
                }
            }
            Ok(known)
        };
        let (known, horizon) = (self.room.read(list).await?, self.room.status().join_boundary);
        self.page(missed::Request::new(self.room.id().to_owned(), known, horizon)).await
    }

    /// Those events of a listing that are not in our graph. One that is pending comes again, in its
    /// place among the others, or all that follow it would have to be pending too.
    pub async fn missed_of(&self, listing: missed::Listing) -> Result<missed::Response> {
        let missed::Listing { from, mut events } = listing;
        events.truncate(missed::MAX_EVENTS);
        let choose = move |view: &View| -> Result<_> {
            let has = |id: &OwnedEventId| {
                EventHash::of(id).map_or(Ok(true), |hash| view.is_in_graph(hash))
            };
            events.iter().map(|id| Ok(!has(id)?)).collect()
        };
        let choice = Some(missed::Choice { from, lacks: self.room.read(choose).await? });
        let (room, horizon) = (self.room.id().to_owned(), self.room.status().join_boundary);
        self.page(missed::Request { choice, ..missed::Request::new(room, Vec::new(), horizon) })
            .await
    }

    async fn page(&self, request: missed::Request) -> Result<missed::Response> {
        let mut page = self.send(request).await?;
        page.pdus.truncate(missed::MAX_EVENTS);
        Ok(page)
    }
}

/// It names our tips too, since in a quiet room it can be an hour until `peer` asks for them. Those that
/// are pending are left out: most are about to be heads.
fn our_side_for(view: &View, peer: &ServerName) -> Result<heads::Request> {
    let mut request = heads::Request::new(view.id().to_owned(), view.head_ids(MAX_HEADS)?);
    if view.is_open_to(peer)? {
        let tips = view.status().tips.lasting().sample(&mut rand::rng(), MAX_HEADS);
        request.tips = tips.iter().map(EventHash::event_id).collect();
    }
    Ok(request)
}
