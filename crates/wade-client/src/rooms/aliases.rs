//! Room aliases: ours in the store, and other servers' by asking them.

use std::sync::Arc;

use http::StatusCode;
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, OwnedRoomId, OwnedRoomOrAliasId, OwnedServerName,
    RoomAliasId, RoomId, UserId,
    api::{
        client::{
            alias::{create_alias::v3 as create, delete_alias::v3 as delete, get_alias::v3 as get},
            room::aliases::v3 as list,
        },
        error::ErrorCode,
    },
    events::{StateEventType, TimelineEventType},
};
use serde::Serialize;
use tokio::sync::{Mutex, MutexGuard};
use wade_appservices::Appservices;
use wade_graph::{Draft, HistoryVisibility};
use wade_http::{Json, MatrixError, Result};
use wade_rooms::{Room, Rooms};
use wade_store::{Batch, Store, aliases::Alias};

use super::{StateWait, find, not_in_room};
use crate::{
    appservices::check_may_name,
    lookups::{Enquirer, Lookups},
    session::Session,
};

/// Enough to join through, where the whole list could be thousands long.
const MAX_SERVERS: usize = 50;

#[derive(Clone)]
pub(crate) struct Aliases {
    server_name: OwnedServerName,
    store: Store,
    rooms: Rooms,
    lookups: Lookups,
    appservices: Appservices,
    naming: Arc<Mutex<()>>,
}

#[derive(Serialize)]
pub(crate) struct Location {
    room_id: OwnedRoomId,
    servers: Vec<OwnedServerName>,
    /// The servers are then only those that we were told of (ruling 7).
    #[serde(rename = "org.riverbendcommons.partial_state")]
    #[serde(skip_serializing_if = "Option::is_none")]
    partial_state: Option<bool>,
}

/// Whether the request that gives a room an alias has also made the room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Age {
    New,
    Old,
}

/// An alias that is free, and that nobody else can take until this is dropped.
pub(super) struct Claim<'d> {
    store: &'d Store,
    alias: &'d RoomAliasId,
    _naming: MutexGuard<'d, ()>,
}

impl Claim<'_> {
    async fn give_to(self, room: &RoomId, creator: &UserId) -> Result<()> {
        let mut batch = Batch::default();
        batch.add_alias(self.alias, room, creator);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

impl Aliases {
    pub(crate) fn new(
        server_name: OwnedServerName,
        store: Store,
        rooms: Rooms,
        lookups: Lookups,
        appservices: Appservices,
    ) -> Self {
        Self { server_name, store, rooms, lookups, appservices, naming: Arc::default() }
    }

    fn check_name(&self, session: &Session, alias: &RoomAliasId) -> Result<()> {
        if alias.server_name() != self.server_name {
            return Err(MatrixError::invalid_param("That alias is not on this server"));
        }
        let is_sound = |name: &str| !name.is_empty() && !name.contains(char::is_whitespace);
        if !is_sound(alias.alias()) || alias.as_str().len() > ruma::ID_MAX_BYTES {
            return Err(MatrixError::invalid_param("That is not a valid alias"));
        }
        self.appservices.check_may_manage(session.appservice(), alias)
    }

    /// `None` if the alias is taken.
    pub(super) async fn claim<'d>(
        &'d self,
        session: &Session,
        alias: &'d RoomAliasId,
    ) -> Result<Option<Claim<'d>>> {
        self.check_name(session, alias)?;
        let claim = Claim { store: &self.store, alias, _naming: self.naming.lock().await };
        Ok(self.own(alias).await?.is_none().then_some(claim))
    }

    /// Makes our aliases for one room lead to another.
    pub(super) async fn move_all(&self, from: &RoomId, to: &RoomId, age: Age) -> Result<()> {
        self.move_along(&[from.to_owned(), to.to_owned()], age).await
    }

    /// The same along a `chain` of rooms, each of which has replaced the one before.
    pub(super) async fn move_along(&self, chain: &[OwnedRoomId], age: Age) -> Result<()> {
        let _naming = self.naming.lock().await;
        let mut batch = Batch::default();
        for (from, to) in chain.iter().zip(chain.iter().skip(1)) {
            batch.move_aliases(from, to);
            batch.replace_published_room(from, to);
            if age == Age::New {
                batch.backdate_aliases_of(to);
            }
        }
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Whether `name` is an alias that only another server can resolve.
    pub(crate) fn is_remote(&self, name: &OwnedRoomOrAliasId) -> bool {
        name.is_room_alias_id() && name.server_name() != Some(&self.server_name)
    }

    /// The room that a user means, and the servers to reach it through.
    pub(crate) async fn locate(
        &self,
        enquirer: Enquirer,
        name: OwnedRoomOrAliasId,
        mut via: Vec<OwnedServerName>,
    ) -> Result<(OwnedRoomId, Vec<OwnedServerName>)> {
        match OwnedRoomId::try_from(name) {
            Ok(room_id) => Ok((room_id, via)),
            Err(alias) => {
                let location = self.resolve(enquirer, &alias).await?;
                via.extend(location.servers);
                Ok((location.room_id, via))
            }
        }
    }

    /// Refuses an `m.room.canonical_alias` that adds an alias which does not lead to the room.
    pub(super) async fn check_canonical(&self, room: &Room, draft: &Draft) -> Result<()> {
        let listed = aliases_in(&draft.content);
        let listed = listed.ok_or_else(|| MatrixError::invalid_param("Those are not aliases"))?;
        // Nobody who could not send it may have us ask other servers.
        room.build(draft.clone()).await?;
        let current = canonical(room).await?;
        let before = aliases_in(&current).unwrap_or_default();
        for added in listed.into_iter().filter(|alias| !before.contains(alias)) {
            let alias = added.try_into().map_err(MatrixError::invalid_param)?;
            let found = self.resolve(Enquirer::user(&*draft.sender), alias).await;
            if !found.is_ok_and(|found| found.room_id == room.id()) {
                let why = format!("{alias} does not lead to this room");
                return Err(MatrixError::bad_request(ErrorCode::BadAlias, why));
            }
        }
        Ok(())
    }

    async fn resolve(&self, enquirer: Enquirer, alias: &RoomAliasId) -> Result<Location> {
        if alias.server_name() != self.server_name {
            let found = self.lookups.alias(enquirer, alias).await?;
            let (room_id, servers) = (found.room_id, found.servers);
            return Ok(Location { room_id, servers, partial_state: None });
        }
        let room_id = self.appservices.resolve(enquirer.into_payer(), alias).await?;
        let room_id = room_id.ok_or_else(no_such_alias)?;
        let status = self.rooms.get(&room_id).map(|room| room.status());
        let others = status.iter().flat_map(|status| status.destinations.servers());
        let servers = [&self.server_name].into_iter().chain(others);
        Ok(Location {
            room_id,
            servers: servers.take(MAX_SERVERS).cloned().collect(),
            partial_state: status.is_some_and(|status| status.state.is_partial()).then_some(true),
        })
    }

    async fn own(&self, alias: &RoomAliasId) -> Result<Option<Alias>> {
        let alias = alias.to_owned();
        Ok(self.store.read(move |store| store.alias(&alias)).await?)
    }

    /// Its creator may remove an alias, and so may whoever may set the room's canonical alias.
    /// An application service may remove any in its namespace.
    async fn remove(&self, alias: &RoomAliasId, session: &Session) -> Result<()> {
        self.appservices.check_may_manage(session.appservice(), alias)?;
        let user = &session.user_id;
        let Alias { room_id, creator } = self.own(alias).await?.ok_or_else(no_such_alias)?;
        let room = find(&self.rooms, &room_id).await?;
        let before = canonical(&room).await?;
        let draft = Draft {
            sender: user.to_owned(),
            kind: TimelineEventType::RoomCanonicalAlias,
            state_key: Some(String::new()),
            content: without(before.clone(), alias),
        };
        let room = room.ready_for(&draft).await?;
        let has_power = room.build(draft.clone()).await.is_ok();
        if !has_power && creator != *user && session.appservice().is_none() {
            return Err(MatrixError::forbidden("You may not remove that alias"));
        }
        if has_power && draft.content != before {
            room.send(draft, None).await?;
        }
        let mut batch = Batch::default();
        batch.remove_alias(alias);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

fn no_such_alias() -> MatrixError {
    MatrixError::not_found("No such alias")
}

async fn canonical(room: &Room) -> Result<CanonicalJsonObject> {
    room.read(|view| {
        let event = view.status().state.event(view, StateEventType::RoomCanonicalAlias)?;
        let shown = event.map(|event| view.shown(event)).transpose()?;
        Ok(shown.and_then(|shown| shown.event.content_as()).unwrap_or_default())
    })
    .await
}

/// `None` if the fields have the wrong types.
fn aliases_in(content: &CanonicalJsonObject) -> Option<Vec<&str>> {
    let field = |name| content.get(name).filter(|&value| *value != CanonicalJsonValue::Null);
    let others = field("alt_aliases").map_or(Some(&[][..]), |others| others.as_array())?;
    let main = field("alias").filter(|alias| alias.as_str() != Some(""));
    main.into_iter().chain(others).map(CanonicalJsonValue::as_str).collect()
}

fn without(mut content: CanonicalJsonObject, alias: &RoomAliasId) -> CanonicalJsonObject {
    let is_other = |value: &CanonicalJsonValue| value.as_str() != Some(alias.as_str());
    content.retain(|name, value| name != "alias" || is_other(value));
    if let Some(CanonicalJsonValue::Array(others)) = content.get_mut("alt_aliases") {
        others.retain(is_other);
    }
    content
}

pub(crate) async fn get(
    aliases: Aliases,
    enquirer: Enquirer,
    request: get::Request,
) -> Result<Json<Location>> {
    Ok(Json(aliases.resolve(enquirer, &request.room_alias).await?))
}

pub(crate) async fn create(
    (aliases, rooms, state_wait): (Aliases, Rooms, StateWait),
    session: Session,
    request: create::Request,
) -> Result<create::Response> {
    let taken = || MatrixError::new(StatusCode::CONFLICT, ErrorCode::Unknown, "The alias is taken");
    aliases.check_name(&session, &request.room_alias)?;
    match session.appservice() {
        Some(it) => check_may_name(it, &find(&rooms, &request.room_id).await?).await?,
        None => drop(state_wait.find_joined(&rooms, &request.room_id, &session.user_id).await?),
    }
    // Only now, since that check may wait for the room's state, and a claim holds up all others.
    let claim = aliases.claim(&session, &request.room_alias).await?.ok_or_else(taken)?;
    claim.give_to(&request.room_id, &session.user_id).await?;
    Ok(create::Response::new())
}

pub(crate) async fn delete(
    aliases: Aliases,
    session: Session,
    request: delete::Request,
) -> Result<delete::Response> {
    aliases.remove(&request.room_alias, &session).await?;
    Ok(delete::Response::new())
}

pub(crate) async fn list(
    (rooms, store): (Rooms, Store),
    session: Session,
    request: list::Request,
) -> Result<list::Response> {
    let room = find(&rooms, &request.room_id).await?;
    room.read(move |view| {
        let visibility = HistoryVisibility::in_state(view, view.status().state)?;
        if visibility != HistoryVisibility::WorldReadable && !view.admits(&session.user_id)? {
            return Err(not_in_room());
        }
        Ok(list::Response::new(store.aliases_of(&request.room_id)?))
    })
    .await
}
