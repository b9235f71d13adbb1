//! Messages from one device to another (Client-Server API, "Send-to-Device messaging").
//!
//! A message is on disk before its sender is answered: in the inbox of a local device, or in the
//! queue of EDUs. It stays in the inbox until a sync's token shows that the device has had it.

mod inbox;
mod outgoing;

use std::{collections::BTreeMap, sync::Arc};

use ruma::{
    DeviceId, OwnedServerName, OwnedUserId, TransactionId, UserId, to_device::DeviceIdOrAllDevices,
};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use sha2::{Digest, Sha256};
use wade_edus::{Durable, EduHandlers, EduQueue};
use wade_http::{MatrixError, Result};
use wade_limits::{RateLimiter, RateLimits, encryption as limits, sizes};
use wade_store::{Batch, Store, StreamPosition, change_index::Kind};

use crate::{
    checks,
    memo::Memo,
    peers::{ByUser, Peers},
};

/// The content for each recipient.
pub type Messages = ByUser<BTreeMap<DeviceIdOrAllDevices, Box<RawValue>>>;

/// The source that all servers which share no room with us count as.
const STRANGERS: &str = "";

#[derive(Clone)]
pub struct ToDevice {
    store: Store,
    peers: Peers,
    edus: EduQueue,
    /// The position of the oldest message that waits for each device.
    oldest: Memo<Option<StreamPosition>>,
    from_members: Arc<RateLimiter<OwnedServerName>>,
    from_strangers: Arc<RateLimiter<OwnedServerName>>,
}

/// The content of an `m.direct_to_device` EDU.
#[derive(Deserialize)]
struct Direct {
    sender: OwnedUserId,
    #[serde(rename = "type")]
    event_type: String,
    message_id: String,
    messages: Messages,
}

impl ToDevice {
    pub(crate) fn start(
        store: Store,
        peers: Peers,
        edus: EduQueue,
        handlers: &EduHandlers,
    ) -> Self {
        let [from_members, from_strangers] =
            [limits::TO_DEVICE_FROM_MEMBERS, limits::TO_DEVICE_FROM_STRANGERS]
                .map(|rate| RateLimiter::new(rate, RateLimits::Enforced).into());
        let oldest = Memo::new(Kind::ToDevice);
        let to_device = Self { store, peers, edus, oldest, from_members, from_strangers };
        let receiver = to_device.clone();
        handlers.register("m.direct_to_device", move |origin, edu| {
            receiver.clone().receive(origin, edu)
        });
        to_device
    }

    /// Sends for one of our users. A repeat of one of the device's recent transactions does nothing.
    pub async fn send(
        &self,
        (sender, device): (&UserId, &DeviceId),
        event_type: &str,
        transaction: &TransactionId,
        messages: Messages,
    ) -> Result<()> {
        check(event_type, &messages)?;
        let (local, remote) = self.peers.partition(messages);
        if let Some((_, exceeded)) = self.peers.charge_for_strangers(sender, &remote).pop_first() {
            return Err(exceeded.into());
        }
        let edus = outgoing::edus(sender, event_type, remote)?;
        let (batch, _) = self.deposits(sender.as_str(), sender, event_type, local).await?;
        let id = json!([device, event_type, transaction]);
        self.commit_once(batch, sender.as_str(), id, sender, edus).await
    }

    async fn receive(self, origin: OwnedServerName, edu: Direct) -> Result<()> {
        let Direct { sender, event_type, message_id, messages } = edu;
        if sender.server_name() != origin {
            return Err(MatrixError::forbidden("The sender is not on that server"));
        }
        checks::name("user ID", sender.as_str())?;
        checks::name("event type", &event_type)?;
        let (source, rate) = match self.peers.is_stranger(&origin) {
            true => (STRANGERS, &self.from_strangers),
            false => (origin.as_str(), &self.from_members),
        };
        let (batch, bytes) =
            self.deposits(source, &sender, &event_type, self.peers.partition(messages).0).await?;
        if batch.is_empty() {
            return Ok(());
        }
        rate.spend(&origin, bytes)?;
        self.commit_once(batch, source, json!([origin, message_id]), &sender, Vec::new()).await
    }

    /// The batch that puts `messages` into local devices' inboxes, charged to `source`, and their size.
    async fn deposits(
        &self,
        source: &str,
        sender: &UserId,
        event_type: &str,
        messages: Messages,
    ) -> Result<(Batch, usize)> {
        let (source, sender, event_type) =
            (source.to_owned(), sender.to_owned(), json!(event_type));
        let deposit = move |store: &Store| {
            let (mut batch, mut count, mut bytes) = (Batch::default(), 0, 0);
            for (user, contents) in messages {
                for device in store.devices(&user)?.into_iter().map(|device| device.device_id) {
                    let content = contents.get(&DeviceIdOrAllDevices::DeviceId(device.clone()));
                    let content = content.or(contents.get(&DeviceIdOrAllDevices::AllDevices));
                    let Some(content) = content.filter(|it| is_object(it)) else { continue };
                    let event = format!(
                        r#"{{"type":{event_type},"sender":{},"content":{content}}}"#,
                        json!(sender)
                    );
                    (count, bytes) = (count + 1, bytes + event.len());
                    checks::size("A message to a device", content.get(), sizes::EDU)?;
                    if count > limits::TO_DEVICE_RECIPIENTS || bytes > limits::TO_DEVICE_TOTAL_BYTES
                    {
                        return Err(MatrixError::too_large("That is too much for one request"));
                    }
                    batch.add_to_device(
                        &user,
                        &device,
                        &source,
                        limits::TO_DEVICE_BYTES_PER_SOURCE,
                        &event,
                    );
                }
            }
            Ok((batch, bytes))
        };
        self.store.read(deposit).await
    }

    async fn commit_once(
        &self,
        mut batch: Batch,
        source: &str,
        id: Value,
        sender: &UserId,
        edus: Vec<Durable>,
    ) -> Result<()> {
        batch.add_to_device_id(
            source,
            &Sha256::digest(id.to_string())[..16],
            limits::TO_DEVICE_IDS,
        );
        match self.edus.commit(batch, sender, edus).await {
            Ok(_) | Err(wade_store::Error::Conflict) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

fn check(event_type: &str, messages: &Messages) -> Result<()> {
    checks::name("event type", event_type)?;
    let contents = messages.values().flat_map(BTreeMap::values);
    if contents.clone().count() > limits::TO_DEVICE_RECIPIENTS {
        return Err(MatrixError::too_large("That is too many recipients for one request"));
    }
    for content in contents {
        checks::size("A message to a device", content.get(), limits::TO_DEVICE_BYTES)?;
        if !is_object(content) {
            return Err(MatrixError::bad_json("A message's content is an object, of modest depth"));
        }
    }
    Ok(())
}

fn is_object(content: &RawValue) -> bool {
    checks::shallow(content.get()).is_ok_and(|content| content.is_object())
}
