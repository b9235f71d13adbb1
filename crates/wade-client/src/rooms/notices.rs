//! Messages from a server's admins to one of its users (Client-Server API, "Server Notices").

use std::sync::Arc;

use http::StatusCode;
use ruma::{
    OwnedEventId, OwnedTransactionId, OwnedUserId, RoomId, UserId,
    api::{client::room::create_room::v3::Request, error::ErrorCode},
    events::TimelineEventType,
    serde::Raw,
};
use serde_json::{Map, json, value::RawValue};
use tokio::sync::Mutex;
use wade_account_data::AccountData;
use wade_graph::{Draft, Membership};
use wade_http::{MatrixError, Result};
use wade_rooms::{ClientTransaction, Room, Rooms};
use wade_store::{Batch, Store, accounts::NOTICES_LOCALPART};

use super::{content_from, create::Blueprint, texts};
use crate::{account_data::tags, settings::Settings};

const NAME: &str = "Server notices";

/// Their sender has no account, so nobody can log in as it. Cheap to clone.
#[derive(Clone)]
pub struct Notices {
    sender: OwnedUserId,
    settings: Arc<Settings>,
    store: Store,
    rooms: Rooms,
    account_data: AccountData,
    /// Two notices at once must not make two rooms.
    turn: Arc<Mutex<()>>,
}

impl Notices {
    pub(crate) fn new(
        settings: Arc<Settings>,
        store: Store,
        rooms: Rooms,
        account_data: AccountData,
    ) -> Self {
        let sender = UserId::parse_with_server_name(NOTICES_LOCALPART, &settings.server_name);
        let sender = sender.expect("the server's name leaves room for users");
        Self { sender, settings, store, rooms, account_data, turn: Arc::default() }
    }

    /// Sends a message into the user's room for notices, and invites them unless they are there.
    /// `transaction` is an admin, and the ID by which a repeat of their request is known.
    pub async fn send(
        &self,
        user: &UserId,
        content: &RawValue,
        transaction: Option<(&UserId, OwnedTransactionId)>,
    ) -> Result<OwnedEventId> {
        let (sender, content) = (self.sender.clone(), content_from(content)?);
        let _turn = self.turn.lock().await;
        let room = self.room_of(user).await?;
        tags::set(&self.account_data, (user, room.id()), "m.server_notice".into(), Map::new())
            .await?;

        let invitee = user.to_owned();
        let record = room.read(move |view| view.membership(&invitee)).await?;
        if record.is_none_or(|it| !matches!(it.membership, Membership::Join | Membership::Invite)) {
            room.send(Draft::membership(&sender, user, Membership::Invite, [].into()), None)
                .await?;
        }
        let transaction = transaction.map(|(admin, id)| ClientTransaction {
            user: sender.clone(),
            device: admin.as_str().into(),
            scope: "notice".to_owned(),
            id,
        });
        let draft =
            Draft { sender, kind: TimelineEventType::RoomMessage, state_key: None, content };
        Ok(room.send(draft, transaction).await?)
    }

    /// A user may leave the room, but only after they have joined it and so can have read it.
    pub(super) async fn check_may_leave(&self, user: &UserId, room: &RoomId) -> Result<()> {
        let (user, room) = (user.to_owned(), room.to_owned());
        let is_unread = move |store: &Store| -> Result<_> {
            Ok(store.notice_room(&user)?.as_ref() == Some(&room)
                && store
                    .membership(&user, &room)?
                    .is_some_and(|it| it.membership == Membership::Invite))
        };
        if self.store.read(is_unread).await? {
            let (code, why) =
                (ErrorCode::CannotLeaveServerNoticeRoom, "Join, and read the notice first");
            return Err(MatrixError::new(StatusCode::FORBIDDEN, code, why));
        }
        Ok(())
    }

    /// It is made on first use, and again if an admin has closed it, or has blocked the user's way in.
    async fn room_of(&self, user: &UserId) -> Result<Room> {
        let (sender, recipient) = (self.sender.clone(), user.to_owned());
        let known = self.store.read(move |store| {
            if store.account(&sender)?.is_some() {
                return Err(MatrixError::forbidden(format!("{sender} is somebody's account")));
            }
            if store.account(&recipient)?.is_none_or(|account| account.is_deactivated) {
                return Err(MatrixError::not_found("There is no such user here"));
            }
            let Some(id) = store.notice_room(&recipient)? else { return Ok(None) };
            let is_joined = |user| -> Result<_> {
                Ok(store.membership(user, &id)?.is_some_and(|it| it.membership == Membership::Join))
            };
            let can_read = store.blocker_of(&id)?.is_none() || is_joined(&recipient)?;
            Ok((can_read && is_joined(&sender)?).then_some(id))
        });
        if let Some(room) = known.await?.and_then(|id| self.rooms.get(&id)) {
            return Ok(room);
        }

        let mut request = Request::new();
        request.name = Some(NAME.to_owned());
        request.power_level_content_override = Some(raw(json!({ "users_default": -10 })));
        request.creation_content = Some(raw(json!({ "m.federate": false })));
        let blueprint = Blueprint::new(&self.settings, &self.sender, &request)?;
        let drafts = blueprint.drafts(texts([("displayname", Some(NAME.to_owned()))]))?;
        let (content, user) = (blueprint.creation_content()?, user.to_owned());
        let record = move |room: &RoomId, batch: &mut Batch| batch.set_notice_room(&user, room);
        let sender = self.sender.clone();
        Ok(self.rooms.create_with(blueprint.version, sender, content, drafts, record).await?)
    }
}

fn raw<T>(value: serde_json::Value) -> Raw<T> {
    Raw::new(&value).expect("it is JSON").cast_unchecked()
}
