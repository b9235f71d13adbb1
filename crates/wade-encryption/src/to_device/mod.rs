//! Messages from one device to another (Client-Server API, "Send-to-Device messaging").
//!
//! A message is on disk before its sender is answered: in the inbox of a local device, or in the
//! queue of EDUs. It stays in the inbox until a sync's token shows that the device has had it.
//! Nothing is evicted from either. A sender who is over a rate is refused, and tries again.

mod deposits;
mod inbox;
mod outgoing;

use std::{sync::Arc, time::Duration};

use ruma::{DeviceId, OwnedServerName, OwnedUserId, ServerName, TransactionId, UserId};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use sha2::{Digest, Sha256};
use wade_edus::{Durable, EduHandlers, EduQueue};
use wade_http::{MatrixError, Result};
use wade_limits::{Exceeded, RateLimiter, RateLimits, encryption as limits};
use wade_store::{Batch, Store, StreamPosition, change_index::Kind};

use self::deposits::{Deposits, Messages, STRANGER, deposits};
pub use self::inbox::Handover;
use crate::{checks, device_lists::no_such_device, memo::Memo, peers::Peers};

/// The source under which earlier builds kept the message IDs of all strangers.
const ALL_STRANGERS: &str = "";

#[derive(Clone)]
pub struct ToDevice {
    store: Store,
    peers: Peers,
    edus: EduQueue,
    /// The position of the oldest message that waits for each device.
    oldest: Memo<Option<StreamPosition>>,
    from_users: Arc<RateLimiter<OwnedUserId>>,
    from_members: Arc<RateLimiter<OwnedServerName>>,
    bursts: Arc<RateLimiter<OwnedServerName>>,
    from_strangers: Arc<RateLimiter<OwnedServerName>>,
    overflow: Arc<RateLimiter<OwnedServerName>>,
}

/// The content of an `m.direct_to_device` EDU.
#[derive(Deserialize)]
struct Direct {
    sender: OwnedUserId,
    #[serde(rename = "type")]
    event_type: String,
    message_id: String,
    messages: Box<RawValue>,
}

impl ToDevice {
    pub(crate) fn start(
        store: Store,
        peers: Peers,
        edus: EduQueue,
        handlers: &EduHandlers,
    ) -> Self {
        let from_users =
            RateLimiter::new(limits::TO_DEVICE_FROM_USERS, RateLimits::Enforced).into();
        let [from_members, bursts, from_strangers, overflow] = [
            limits::TO_DEVICE_FROM_MEMBERS,
            limits::TO_DEVICE_BURSTS,
            limits::TO_DEVICE_FROM_STRANGERS,
            limits::TO_DEVICE_OVERFLOW,
        ]
        .map(|rate| RateLimiter::new(rate, RateLimits::Enforced).into());
        let oldest = Memo::new(Kind::ToDevice);
        let to_device = Self {
            store,
            peers,
            edus,
            oldest,
            from_users,
            from_members,
            bursts,
            from_strangers,
            overflow,
        };
        let receiver = to_device.clone();
        handlers.register_raw("m.direct_to_device", move |origin, content| {
            let edu = serde_json::from_str(content.get()).map_err(MatrixError::bad_json)?;
            Ok(receiver.clone().receive(origin, edu))
        });
        to_device
    }

    /// Sends for one of our users. `contents` has the content for each device of each user. A repeat
    /// of one of the device's recent transactions does nothing.
    pub async fn send(
        &self,
        (sender, device): (&UserId, &DeviceId),
        event_type: &str,
        transaction: &TransactionId,
        contents: Box<RawValue>,
    ) -> Result<()> {
        checks::name("event type", event_type)?;
        let (device, transaction) = (device.to_owned(), transaction.to_owned());
        let (this, user, event_type) = (self.clone(), sender.to_owned(), event_type.to_owned());
        let prepare = move |store: &Store| -> Result<_> {
            let scope = store.transaction_scope(&user, &device)?;
            let id = digest(&json!([scope, event_type, transaction]));
            if store.has_to_device_id(user.as_str(), &id)? {
                return Ok(None);
            }
            let (sender, event_type, contents) = (&*user, &*event_type, &*contents);
            let messages = Messages { sender, event_type, contents, is_from_stranger: false };
            let edus = outgoing::edus(&this.peers, &messages)?;
            let Deposits { batch, stored_bytes, .. } = deposits(store, &this.peers, &messages)?;
            let queued = edus.iter().map(|it| it.edu.json().len() + limits::TO_DEVICE_ROW_BYTES);
            let cost = stored_bytes + queued.sum::<usize>();
            this.from_users.check_up_to_a_share(&user, cost)?;
            this.peers.admit_strangers(sender, edus.iter().map(|it| &*it.destination))?;
            this.from_users.charge(&user, cost);
            this.peers.charge_disk(&user, cost.saturating_sub(contents.get().len()));
            Ok(Some((id, batch, edus)))
        };
        let Some((id, mut batch, edus)) = self.store.read(prepare).await? else { return Ok(()) };
        batch.add_to_device_id(sender.as_str(), &id, limits::TO_DEVICE_IDS);
        self.commit_once(batch, sender, edus).await
    }

    /// A repeat costs nothing, so each attempt at a transaction that is over a rate gets further.
    async fn receive(self, origin: OwnedServerName, edu: Direct) -> Result<()> {
        let Direct { sender, event_type, message_id, messages: contents } = edu;
        if sender.server_name() != origin {
            return Err(MatrixError::forbidden("The sender is not on that server"));
        }
        checks::name("user ID", sender.as_str())?;
        checks::name("event type", &event_type)?;
        let id = digest_of_remote(&origin, &message_id);
        let is_from_stranger = self.peers.is_stranger(&origin);
        let (this, user) = (self.clone(), sender.clone());
        let prepare = move |store: &Store| -> Result<_> {
            // The server may have entered or left its only room since its first attempt.
            let origin = user.server_name().as_str();
            for source in [origin, &format!("{STRANGER}{origin}"), ALL_STRANGERS] {
                if store.has_to_device_id(source, &id)? {
                    return Ok(<_>::default());
                }
            }
            let (sender, event_type, contents) = (&*user, &*event_type, &*contents);
            let messages = Messages { sender, event_type, contents, is_from_stranger };
            let (mut deposits, mut updates) =
                (deposits(store, &this.peers, &messages)?, Vec::new());
            // A stranger keeps no copy of a list, and must not have us call it.
            for (user, device) in deposits.unknown.iter().filter(|_| !is_from_stranger) {
                let update = no_such_device(store, sender.server_name(), (user, device))?;
                deposits.stored_bytes += update.edu.json().len() + limits::TO_DEVICE_ROW_BYTES;
                updates.push(update);
            }
            Ok((deposits, updates))
        };
        let (Deposits { mut batch, stored_bytes, copied_bytes, overflow_bytes, .. }, updates) =
            self.store.read(prepare).await?;
        if batch.is_empty() && updates.is_empty() {
            return Ok(());
        }
        if is_from_stranger {
            let share = limits::TO_DEVICE_FROM_STRANGERS.quota.each;
            let cost = stored_bytes.max(copied_bytes.min(share));
            self.from_strangers.check_up_to_a_share(&origin, cost)?;
            self.remember_stranger(&origin, &id, &mut batch).await?;
            if overflow_bytes > 0 {
                self.overflow.spend(&origin, overflow_bytes)?;
            }
            self.from_strangers.charge(&origin, cost);
        } else {
            self.charge_member(&sender, &origin, stored_bytes)?;
            batch.add_to_device_id(origin.as_str(), &id, limits::TO_DEVICE_IDS);
        }
        self.commit_once(batch, &sender, updates).await
    }

    /// A burst is not charged to the server's rate, which its other users need.
    fn charge_member(
        &self,
        sender: &OwnedUserId,
        origin: &OwnedServerName,
        bytes: usize,
    ) -> Result<()> {
        let within_rates = (self.from_users.check_up_to_a_share(sender, bytes))
            .and_then(|()| self.from_members.check_up_to_a_share(origin, bytes));
        if let Err(exceeded) = within_rates {
            self.bursts.check(origin, bytes).or(Err(exceeded))?;
        }
        self.peers.spend_disk(origin, bytes)?;
        if within_rates.is_ok() {
            self.from_users.charge(sender, bytes);
            self.from_members.charge(origin, bytes);
        } else {
            self.bursts.charge(origin, bytes);
        }
        Ok(())
    }

    /// Refuses a stranger whose message ID we could keep only by forgetting another's too soon.
    async fn remember_stranger(
        &self,
        origin: &ServerName,
        id: &[u8],
        batch: &mut Batch,
    ) -> Result<()> {
        let (source, kept) = (format!("{STRANGER}{origin}"), limits::STRANGERS_WITH_TO_DEVICE_IDS);
        let now = u64::from(ruma::MilliSecondsSinceUnixEpoch::now().get());
        let since = now.saturating_sub(limits::STRANGERS_IDS_LAST.as_millis() as u64);
        batch.add_to_device_id(&source, id, limits::TO_DEVICE_IDS_OF_A_STRANGER);
        batch.add_to_device_stranger(&source, kept, since..now);
        let others = self.store.read(move |store| store.other_to_device_strangers(&source, since));
        if others.await? >= kept.into() {
            return Err(Exceeded::counted("to_device_strangers", Duration::from_mins(1)).into());
        }
        Ok(())
    }

    /// The batch's message ID is in conflict if a repeat has just been committed.
    async fn commit_once(&self, batch: Batch, sender: &UserId, edus: Vec<Durable>) -> Result<()> {
        match self.edus.commit(batch, sender, edus).await {
            Ok(_) | Err(wade_store::Error::Conflict) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Has a repeat of that message recognized, though it was Synapse that took the first.
pub fn remember_imported_message(batch: &mut Batch, origin: &ServerName, message_id: &str) {
    let id = digest_of_remote(origin, &message_id);
    batch.add_to_device_id(origin.as_str(), &id, limits::TO_DEVICE_IDS);
}

fn digest_of_remote(origin: &ServerName, message_id: &impl serde::Serialize) -> [u8; 16] {
    digest(&json!([origin, message_id]))
}

fn digest(id: &Value) -> [u8; 16] {
    let digest = Sha256::digest(id.to_string());
    std::array::from_fn(|place| digest[place])
}
