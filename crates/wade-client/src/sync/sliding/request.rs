//! What a client asks of sliding sync.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use axum::extract::Query;
use ruma::{ID_MAX_BYTES, OwnedRoomId, presence::PresenceState};
use serde::Deserialize;
use wade_http::{Incoming, MatrixError, Result};
use wade_store::{Store, change_index::Cursor, encryption::Received};

use super::{
    connection::{Pos, Resumed},
    filters::Filters,
};
use crate::{
    reading::{Token, Unsent},
    session::Session,
    sync::ask::MAX_TIMEOUT,
};

/// A room's lists are kept as the bits of a `u32`. Clients use one or two.
const MAX_LISTS: usize = 32;
const MAX_SUBSCRIPTIONS: usize = 1000;
/// For the ranges of a list and the entries of a `required_state`. Element X asks for about twenty.
const MAX_ENTRIES: usize = 100;

pub(super) struct Request {
    pub session: Session,
    /// The connection that `pos` names, and how far it has come.
    pub pos: Option<(Resumed, Cursor)>,
    /// How far the device has acknowledged its to-device messages.
    pub to_device_since: Option<Received>,
    pub timeout: Duration,
    pub presence: PresenceState,
    pub body: Body,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Body {
    pub conn_id: Option<String>,
    pub lists: BTreeMap<String, List>,
    pub room_subscriptions: BTreeMap<OwnedRoomId, RoomConfig>,
    pub extensions: Extensions,
}

#[derive(Hash, Deserialize)]
pub(super) struct List {
    /// Both ends are included. Without any, the whole list is wanted.
    pub ranges: Option<Vec<(usize, usize)>>,
    pub filters: Option<Filters>,
    #[serde(flatten)]
    pub config: RoomConfig,
}

#[derive(Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(default)]
pub(super) struct RoomConfig {
    pub required_state: Vec<(String, String)>,
    pub timeline_limit: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Extensions {
    pub to_device: ToDevice,
    pub e2ee: Extension,
    pub account_data: Extension,
    pub receipts: Extension,
    pub typing: Extension,
    #[serde(rename = "org.matrix.msc4354.sticky_events")]
    pub sticky_events: Extension,
}

/// Its `limit` is left to the server, which has one of its own.
#[derive(Default, Deserialize)]
pub(super) struct ToDevice {
    enabled: Option<bool>,
    since: Option<String>,
}

#[derive(Default, Hash, Deserialize)]
pub(super) struct Extension {
    enabled: Option<bool>,
    /// The lists and the subscriptions to which it applies. `*` or nothing means all of them.
    pub lists: Option<Vec<String>>,
    pub rooms: Option<Vec<String>>,
}

impl ToDevice {
    pub(super) fn is_enabled(&self) -> bool {
        self.enabled == Some(true)
    }
}

impl Extension {
    pub(super) fn is_enabled(&self) -> bool {
        self.enabled == Some(true)
    }
}

impl Request {
    pub(super) fn parse(store: &Store, session: Session, incoming: &Incoming) -> Result<Self> {
        #[derive(Deserialize)]
        struct Params {
            pos: Option<String>,
            timeout: Option<u64>,
            #[serde(default)]
            set_presence: PresenceState,
        }
        let Query(params) = Query::<Params>::try_from_uri(incoming.http().uri())
            .map_err(MatrixError::invalid_param)?;
        let body: Body = incoming.json()?;
        body.require_within_limits()?;
        let pos = params.pos.map(|pos| Pos::parse(&pos, store)).transpose()?;
        // The client keeps this token for ever, so refusing one that we do not know would lock the device out.
        let (text, unsent) =
            Unsent::split_off(body.extensions.to_device.since.as_deref().unwrap_or_default());
        let to_device =
            Token::parse(Some(text), store).ok().flatten().and_then(|token| token.cursor().ok());
        let until = to_device.map(|it| it.position).filter(|&it| it <= store.position());
        let to_device_since = match text.parse() {
            // Synapse's token is a bare number.
            Ok(number) => Some(Received { imported_until: Some(number), ..Received::default() }),
            Err(_) => match Token::lost_moment(text, store) {
                Some(lost) => Some(unsent.after_loss(lost).received(Default::default())),
                None => until.map(|it| unsent.received(it)),
            },
        };
        let timeout = params.timeout.filter(|_| pos.is_some()).unwrap_or(0);
        Ok(Self {
            session,
            pos,
            to_device_since,
            timeout: Duration::from_millis(timeout).min(MAX_TIMEOUT),
            presence: params.set_presence,
            body,
        })
    }

    pub(super) fn since(&self) -> Option<Cursor> {
        self.pos.map(|(_, cursor)| cursor)
    }

    /// Whether to-device messages, which have a token of their own, are wanted from `pos` on.
    pub(super) fn is_level(&self) -> bool {
        !self.body.extensions.to_device.is_enabled()
            || self.to_device_since.map(|it| (it.until, it.unsent_from))
                == self.since().map(|since| (since.position, None))
    }

    /// Equal for requests that ask for the same things.
    pub(super) fn fingerprint(&self) -> u64 {
        let Body { lists, room_subscriptions, extensions, .. } = &self.body;
        let Extensions { to_device, e2ee, account_data, receipts, typing, sticky_events } =
            extensions;
        let mut hasher = DefaultHasher::new();
        (lists, room_subscriptions, to_device.enabled).hash(&mut hasher);
        [e2ee, account_data, receipts, typing, sticky_events].hash(&mut hasher);
        hasher.finish()
    }
}

impl Body {
    fn require_within_limits(&self) -> Result<()> {
        let (lists, subscriptions) = (self.lists.values(), self.room_subscriptions.values());
        let mut configs = lists.clone().map(|list| &list.config).chain(subscriptions);
        let Extensions { account_data, receipts, typing, .. } = &self.extensions;
        let scopes =
            [account_data, receipts, typing].into_iter().flat_map(|it| [&it.lists, &it.rooms]);
        let is_within = self.lists.len() <= MAX_LISTS
            && self.room_subscriptions.len() <= MAX_SUBSCRIPTIONS
            && scopes.flatten().all(|scope| scope.len() <= MAX_SUBSCRIPTIONS)
            && lists.clone().flat_map(|list| &list.ranges).all(|it| it.len() <= MAX_ENTRIES)
            && lists.flat_map(|list| &list.filters).all(|it| it.entries() <= MAX_ENTRIES)
            && configs.all(|config| config.required_state.len() <= MAX_ENTRIES)
            && self.conn_id.as_ref().is_none_or(|id| id.len() <= ID_MAX_BYTES);
        is_within.then_some(()).ok_or_else(|| MatrixError::invalid_param("That asks for too much"))
    }
}
