//! The public directory: the rooms that this server, or another, has chosen to list.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use http::StatusCode;
use ruma::{
    OwnedRoomId, RoomId, ServerName, UInt, UserId,
    api::{
        error::ErrorCode,
        federation::directory::{get_public_rooms, get_public_rooms_filtered},
    },
    directory::{Filter, RoomNetwork, RoomTypeFilter},
    room::RoomSummary,
};
use serde::{Deserialize, Serialize};
use wade_http::{MatrixError, Result};
use wade_limits::{sizes, users};
use wade_net::{Limits, Tolerant, WellFormed};
use wade_rooms::{Room, Rooms};
use wade_store::{Batch, Store};

use crate::{Directory, Summary, is_live, listed::Listed};

const MAX_PAGE: usize = 500;

#[derive(Clone, Debug, Default)]
pub struct Query {
    pub limit: Option<UInt>,
    pub since: Option<String>,
    pub filter: Filter,
    pub network: RoomNetwork,
}

#[derive(Debug, Serialize)]
pub struct Page {
    chunk: Vec<Summary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_batch: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_batch: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    total_room_count_estimate: Option<u64>,
}

/// The rooms of the last listing, since to look them all up would be most of the work of the next.
#[derive(Default)]
pub(crate) struct LastListed {
    ids: Vec<OwnedRoomId>,
    rooms: BTreeMap<OwnedRoomId, Option<Room>>,
}

impl LastListed {
    /// Those of `ids` that we hold, each once and in order.
    fn look_up(&mut self, rooms: &Rooms, ids: Vec<OwnedRoomId>) -> impl Iterator<Item = &Room> {
        if ids != self.ids {
            *self = Self { rooms: ids.iter().map(|id| (id.clone(), None)).collect(), ids };
        }
        for (id, room) in self.rooms.iter_mut().filter(|(_, room)| room.is_none()) {
            *room = rooms.get(id);
        }
        self.rooms.values().flatten()
    }
}

impl Directory {
    pub async fn is_published(&self, room: &RoomId) -> Result<bool> {
        let room = room.to_owned();
        Ok(self.store.read(move |store| store.is_published(&room)).await?)
    }

    /// Refuses a user who has published too many rooms already.
    pub async fn check_may_publish(&self, user: &UserId) -> Result<()> {
        let user = user.to_owned();
        let published = self.store.read(move |store| store.count_published_by(&user)).await?;
        if published >= users::PUBLISHED_ROOMS {
            return Err(MatrixError::forbidden("You have published too many rooms"));
        }
        Ok(())
    }

    pub async fn publish(&self, room: &RoomId, publisher: &UserId) -> Result<()> {
        self.check_may_publish(publisher).await?;
        let mut batch = Batch::default();
        batch.publish_room(room, publisher);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    pub async fn unpublish(&self, room: &RoomId) -> Result<()> {
        let mut batch = Batch::default();
        batch.unpublish_room(room);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Lists a room in the directory of a third-party network, or takes it out.
    pub async fn set_in_network(&self, instance: &str, room: &RoomId, listed: bool) -> Result<()> {
        let mut batch = Batch::default();
        batch.set_in_network(instance, room, listed);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// A page of the directory of `server`, or of our own, with the largest rooms first.
    pub async fn published(&self, server: Option<&ServerName>, query: Query) -> Result<Page> {
        match server.filter(|server| *server != self.server_name) {
            Some(server) => self.published_by(server, query).await.map_err(|error| {
                MatrixError::new(
                    StatusCode::BAD_GATEWAY,
                    ErrorCode::Unknown,
                    error.for_caller(server),
                )
            }),
            None => {
                let (directory, mut last) = (self.clone(), self.listing.clone().lock_owned().await);
                let list = move |store: &Store| directory.published_here(store, &mut last, &query);
                self.store.read(list).await
            }
        }
    }

    /// A page's token is the number of rooms that come before it.
    fn published_here(&self, store: &Store, last: &mut LastListed, query: &Query) -> Result<Page> {
        let start = query.since.as_deref().filter(|since| !since.is_empty()).map(str::parse);
        let start: usize = start.transpose().map_err(MatrixError::invalid_param)?.unwrap_or(0);
        let limit = query.limit.and_then(|limit| usize::try_from(limit).ok());
        let limit = limit.filter(|&limit| limit > 0).unwrap_or(MAX_PAGE).min(MAX_PAGE);

        let listed = match &query.network {
            RoomNetwork::ThirdParty(instance_id) => store.network_rooms(Some(instance_id))?,
            RoomNetwork::All => [store.published_rooms()?, store.network_rooms(None)?].concat(),
            _ => store.published_rooms()?,
        };
        let mut found = Vec::new();
        for room in last.look_up(&self.rooms, listed).filter(|room| is_live(room)) {
            let summary = self.summaries.of(room)?;
            let is_shown = summary.is_for_anybody() && passes(&query.filter, &summary.room);
            found.extend(is_shown.then_some(summary));
        }
        // They are in the order of their IDs, which this keeps among equals.
        found.sort_by_key(|summary| Reverse(summary.room.num_joined_members));
        let end = start.saturating_add(limit);
        Ok(Page {
            next_batch: (end < found.len()).then(|| end.to_string()),
            prev_batch: (start > 0).then(|| start.saturating_sub(limit).to_string()),
            total_room_count_estimate: Some(found.len() as u64),
            chunk: found.into_iter().skip(start).take(limit).map(Arc::unwrap_or_clone).collect(),
        })
    }

    async fn published_by(
        &self,
        server: &ServerName,
        query: Query,
    ) -> Result<Page, wade_net::Error> {
        #[derive(Deserialize)]
        struct Answer {
            chunk: WellFormed<Listed>,
            next_batch: Option<String>,
            prev_batch: Option<String>,
            total_room_count_estimate: Tolerant<UInt>,
        }
        let (Query { limit, since, filter, network }, limits) =
            (query, Limits::up_to(sizes::ROOM_LIST));
        let Answer { chunk, next_batch, prev_batch, total_room_count_estimate: total } =
            if filter.is_empty() {
                let mut request = get_public_rooms::v1::Request::new();
                (request.limit, request.since, request.room_network) = (limit, since, network);
                self.transport.send_for(server, request, limits).await?
            } else {
                let mut request = get_public_rooms_filtered::v1::Request::new();
                (request.limit, request.since, request.room_network) = (limit, since, network);
                request.filter = filter;
                self.transport.send_for(server, request, limits).await?
            };
        let chunk = chunk.0.into_iter().map(Summary::from).collect();
        Ok(Page {
            chunk,
            next_batch,
            prev_batch,
            total_room_count_estimate: total.0.map(Into::into),
        })
    }
}

fn passes(filter: &Filter, room: &RoomSummary) -> bool {
    let kind = RoomTypeFilter::from(room.room_type.clone());
    let is_of_kind = |wanted: &RoomTypeFilter| wanted.as_str() == kind.as_str();
    let mentions = |term: &String| {
        let (term, alias) = (term.to_lowercase(), room.canonical_alias.as_ref());
        let texts =
            [room.name.as_deref(), room.topic.as_deref(), alias.map(|alias| alias.as_str())];
        texts.into_iter().flatten().any(|text| text.to_lowercase().contains(&term))
    };
    (filter.room_types.is_empty() || filter.room_types.iter().any(is_of_kind))
        && filter.generic_search_term.iter().filter(|term| !term.is_empty()).all(mentions)
}
