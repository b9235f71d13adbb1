//! The resident's side of an [express](wade_protocol::fast_join) `make_join`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName,
    api::{Direction, federation::authentication::ServerSignatures},
    events::StateEventType,
};
use serde_json::{Value, value::RawValue};
use tokio::{sync::OnceCell, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use wade_graph::{Event, Graph, ServerAcl, Unverified};
use wade_http::{Caller, Incoming, MatrixError, Satisfies};
use wade_keys::verify::usable;
use wade_net::XMatrix;
use wade_protocol::{
    ExtensionMode, PREFER,
    fast_join::{KeyHints, MAX_LISTED, PREFERENCE},
    referral,
};
use wade_rooms::{Display, LogIndex, Result, Room, View};
use wade_tasks::spawn;

use super::{Api, Primers, history_end::history_end, peer::Peer};

/// A clump of joiners shares one list of signers, and no stranger can make us work it out any faster.
const FRESH_FOR: Duration = Duration::from_secs(1);
const MAX_ROOMS: usize = 64;

/// About as many as the boundary events of a join in the busiest room.
const RECENT_EVENTS: usize = 128;

/// So many events, or names of servers, fill a connection's first window.
const EVENTS_IN_A_WINDOW: usize = 50;
const SERVERS_IN_A_WINDOW: usize = 1000;

/// A server that asks for a template, and whose key we may still be fetching.
pub(crate) struct Applicant {
    pub(super) claims_to_be: OwnedServerName,
    pub(super) is_fast_join: bool,
    pub(super) takes_referrals: bool,
    /// It ends with the request, which paid for it. A key that it has asked for still arrives.
    proof: Option<AbortOnDropHandle<wade_http::Result<Peer>>>,
}

impl Satisfies<ServerSignatures> for Applicant {}

impl Caller<Api> for Applicant {
    async fn authenticate(request: &Incoming, api: &Api) -> wade_http::Result<Self> {
        let is_fast_join =
            api.extension_mode == ExtensionMode::Extended && prefers(request, PREFERENCE);
        let takes_referrals = is_fast_join && prefers(request, referral::PREFERENCE);
        let is_stranger = |claim: &XMatrix| {
            is_fast_join && api.keys.request_key(&claim.origin, &claim.key_id).is_none()
        };
        let claim = Peer::claimed_by(request, api)?;
        if !is_stranger(&claim) {
            let Peer(claims_to_be) = Peer::authenticate(request, api).await?;
            return Ok(Self { claims_to_be, is_fast_join, takes_referrals, proof: None });
        }
        let (request, api) = (request.clone(), api.clone());
        let proof = spawn(async move { Peer::authenticate(&request, &api).await });
        Ok(Self {
            claims_to_be: claim.origin,
            is_fast_join,
            takes_referrals,
            proof: Some(AbortOnDropHandle::new(proof)),
        })
    }
}

/// A proxy may join the header's lines by commas.
fn prefers(request: &Incoming, preference: &str) -> bool {
    let lines = request.http().headers().get_all(PREFER).into_iter();
    lines
        .filter_map(|it| it.to_str().ok())
        .flat_map(|it| it.split(','))
        .any(|it| it.trim() == preference)
}

impl Applicant {
    pub(super) fn is_being_proven(&self) -> bool {
        self.proof.is_some()
    }

    /// Waits until it is known to be who it says.
    pub(super) async fn prove(&mut self) -> wade_http::Result<()> {
        match self.proof.take() {
            Some(proof) => proof.await.map_err(MatrixError::internal)?.map(drop),
            None => Ok(()),
        }
    }
}

/// Whether any server in the world could join, and so learn all that a template tells and more.
pub(super) fn is_open_to_all(view: &View) -> Result<bool> {
    let state = view.status().state;
    let content = |kind| -> Result<Value> {
        Ok(state.event(view, kind)?.and_then(|event| event.content_as()).unwrap_or_default())
    };
    Ok(content(StateEventType::RoomJoinRules)?["join_rule"] == "public"
        && content(StateEventType::RoomCreate)?["m.federate"] != false
        && ServerAcl::in_state(view, state)?.allows_strangers())
}

/// What is known of the answer to `send_join`.
struct Signers {
    listed: Vec<(OwnedServerName, Vec<String>, MilliSecondsSinceUnixEpoch)>,
    is_long: bool,
}

type Shared = Arc<OnceCell<Signers>>;

/// Clones share what they have worked out.
#[derive(Clone)]
pub(crate) struct KeyHintCache(Arc<Mutex<Cache<OwnedRoomId, (Instant, Shared)>>>);

impl KeyHintCache {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(Cache::new(MAX_ROOMS)).into())
    }

    /// For a join on `template`. They name one of the `primers` if its answer will be long.
    pub(super) async fn of(
        &self,
        room: &Room,
        template: &RawValue,
        primers: Option<&Primers>,
    ) -> Result<KeyHints> {
        let shared = {
            let mut rooms = self.0.lock();
            let fresh = rooms.get(room.id()).filter(|(made, _)| made.elapsed() < FRESH_FOR);
            let entry = fresh.cloned().unwrap_or_else(|| (Instant::now(), Shared::default()));
            rooms.insert(room.id().to_owned(), entry.clone());
            entry.1
        };
        let template = serde_json::from_str(template.get()).expect("we have built it");
        let latest = async {
            let (end, screen) = history_end(room, template).await?.unzip();
            Ok((end, room.read(move |view| speakers(view, screen.unwrap_or_default())).await?))
        };
        let (signers, (history_end, speakers)) =
            tokio::try_join!(shared.get_or_try_init(|| room.read(signers)), latest)?;
        let primer = primers.filter(|_| signers.is_long).and_then(|it| it.offer(room));
        Ok(KeyHints { signers: signers.listed.clone(), speakers, history_end, primer })
    }
}

fn signers(view: &View) -> Result<Signers> {
    let status = view.status();
    let state = view.sent_with_a_join(status.state.known())?;
    // There may be thousands. A server's first and last show its keys, unless it has had many.
    let mut by_server = BTreeMap::<OwnedServerName, [Arc<Event>; 2]>::new();
    let events = BTreeSet::from_iter(view.auth_chain(state.clone())?.chain(state));
    let is_long = events.len() > EVENTS_IN_A_WINDOW
        || status.destinations.servers().nth(SERVERS_IN_A_WINDOW).is_some();
    for index in events {
        let event = view.event(index)?;
        let ends = by_server.entry(event.sender().server_name().to_owned());
        let [_, last] = ends.or_insert_with(|| [event.clone(), event.clone()]);
        *last = event;
    }
    let mut latest = BTreeMap::new();
    for event in by_server.into_values().flatten() {
        let Some(event) = usable(Unverified::of_stored(view.version(), &event)) else { continue };
        for by in event.required_signatures() {
            let keys = (by.server().to_owned(), Vec::from_iter(by.key_ids().map(str::to_owned)));
            let at = latest.entry(keys).or_insert(event.origin_server_ts());
            *at = event.origin_server_ts().max(*at);
        }
    }
    let signers = latest.into_iter().map(|((server, ids), at)| (server, ids, at));
    Ok(Signers { listed: signers.take(MAX_LISTED).collect(), is_long })
}

/// The senders of the first `screen`, and then those of the latest events.
fn speakers(view: &View, screen: Vec<Arc<Event>>) -> Result<Vec<OwnedServerName>> {
    let end = view.status().log_end;
    let rows = LogIndex::start_of(end.participation())..end;
    let recent = view.log(rows, Direction::Backward, Display::Live, RECENT_EVENTS)?;
    let events = screen.iter().chain(recent.iter().map(|entry| &entry.event));
    let (servers, mut listed) = (events.map(|it| it.sender().server_name()), BTreeSet::new());
    Ok(servers.filter(|&server| listed.insert(server)).map(ToOwned::to_owned).collect())
}
