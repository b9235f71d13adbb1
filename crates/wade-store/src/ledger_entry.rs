//! What the ledger notes.

use ruma::{
    DeviceId, OwnedDeviceId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, UserId,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use wade_graph::Membership;

pub(crate) const RECEIVED: &str = "received";
const ALL_PASSWORDS: &str = "all passwords";

/// Stands for a secret, or for an address that its owner may want forgotten.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Digest(String);

impl Digest {
    pub(crate) fn of(text: &str) -> Self {
        Self(hex::encode(Sha256::digest(text)))
    }

    pub(crate) fn of_person(provider: &str, subject: &str) -> Self {
        Self::of(&format!("{provider:?} {subject}"))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Created(OwnedUserId),
    /// With a person at a provider of single sign-on.
    Linked(OwnedUserId, Digest),
    PasswordHash(OwnedUserId, Option<String>),
    LoggedIn(OwnedUserId, OwnedDeviceId),
    Refreshed(OwnedUserId, OwnedDeviceId),
    LoggedOut(OwnedUserId, OwnedDeviceId),
    /// The device stays, with its keys.
    SessionRevoked(OwnedUserId, OwnedDeviceId),
    /// With the device that was spared.
    LoggedOutEverywhere(OwnedUserId, Option<OwnedDeviceId>),
    Admin(OwnedUserId, bool),
    Suspended(OwnedUserId, bool),
    Locked(OwnedUserId, bool),
    Erased(OwnedUserId, bool),
    Deactivated(OwnedUserId),
    Reactivated(OwnedUserId),
    EmailAdded(OwnedUserId, Digest),
    EmailRemoved(OwnedUserId, Digest),
    /// A registration token, how often it may be used, and its expiry.
    TokenLimited(Digest, Option<u64>, Option<u64>),
    /// With how many accounts it has made.
    TokenUsed(Digest, u64),
    TokenRemoved(Digest),
    AdminTokenSpent([u8; 32]),
    /// Also those of any copy that is restored later, unless they began after this.
    AllSessionsEnded,
    /// Likewise.
    AllPasswordsRemoved,
    /// Because an earlier ledger was lost.
    RegistrationClosed(bool),
    /// With the admin, unless the block was lifted.
    RoomBlocked(OwnedRoomId, Option<OwnedUserId>),
    Quarantined(OwnedServerName, String, bool),
    UploadDeleted(OwnedServerName, String),
    DelayedEventsDropped(OwnedUserId),
    /// A call does that every few seconds, so not every time is noted.
    DelayedEventRestarted(String),
    /// Its ID, its outcome and the time.
    DelayedEventNotSent(String, String, u64),
    /// Its ID, the event that it became and the time.
    DelayedEventSent(String, OwnedEventId, u64),
    /// With the user's join, unless they are out.
    Membership(OwnedUserId, OwnedRoomId, Option<OwnedEventId>),
    /// An invite, a knock or the end of either, with the JSON of its `Outside`.
    Outside(OwnedUserId, OwnedRoomId, Membership, OwnedEventId, String),
    Peer(OwnedRoomId, OwnedServerName),
    /// A type and a state key that one of our users has added to the state.
    NewSlot(OwnedRoomId, String, String),
    RoomPurged(OwnedRoomId),
    /// The same, while no other server had our last message there. It follows that entry, which earlier builds read.
    PurgeAwaitsDelivery(OwnedRoomId),
    PurgeUndone(OwnedRoomId),
    /// By one of our users, whom earlier builds did not name.
    Redacted(
        OwnedRoomId,
        OwnedEventId,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<OwnedUserId>,
    ),
    RedactionUndone(OwnedEventId),
    /// How far a device has had its messages: a run with a position in it, and the number of the first
    /// message that it has not had. Earlier builds added the runs before that one.
    Received(OwnedUserId, OwnedDeviceId, Vec<(u64, u64)>, Option<u64>),
}

impl Entry {
    /// A later entry on the same subject outdates this one. `None` if the database keeps no copy.
    pub(crate) fn subject(&self) -> Option<String> {
        Some(match self {
            Self::Created(user) => creation_of(user),
            Self::Linked(user, Digest(person)) => format!("link {user} {person}"),
            Self::PasswordHash(user, _) => format!("password {user}"),
            Self::LoggedIn(user, device)
            | Self::LoggedOut(user, device)
            | Self::SessionRevoked(user, device) => session_of(user, device),
            Self::Refreshed(user, device) => format!("refresh {user} {device}"),
            Self::LoggedOutEverywhere(user, _) => format!("sessions {user}"),
            Self::Admin(user, _) => format!("admin {user}"),
            Self::Suspended(user, _) => format!("suspension {user}"),
            Self::Locked(user, _) => format!("lock {user}"),
            Self::Erased(user, _) => format!("erasure {user}"),
            Self::Deactivated(user) | Self::Reactivated(user) => format!("deactivation {user}"),
            Self::EmailAdded(user, Digest(address)) | Self::EmailRemoved(user, Digest(address)) => {
                format!("email {user} {address}")
            }
            Self::TokenLimited(Digest(token), ..) | Self::TokenRemoved(Digest(token)) => {
                format!("token {token}")
            }
            Self::TokenUsed(Digest(token), _) => format!("uses {token}"),
            Self::AdminTokenSpent(hash) => format!("spent {}", hex::encode(hash)),
            Self::AllSessionsEnded => "all sessions".to_owned(),
            Self::AllPasswordsRemoved => ALL_PASSWORDS.to_owned(),
            Self::RegistrationClosed(_) => "registration".to_owned(),
            Self::RoomBlocked(room, _) => format!("block {room}"),
            Self::Quarantined(server, id, _) => format!("quarantine {server} {id}"),
            Self::UploadDeleted(_, id) => format!("upload {id}"),
            Self::DelayedEventsDropped(user) => format!("schedule {user}"),
            Self::DelayedEventRestarted(id) => format!("restart {id}"),
            Self::DelayedEventNotSent(id, ..) | Self::DelayedEventSent(id, ..) => {
                format!("outcome {id}")
            }
            Self::Membership(user, room, Some(_)) | Self::Outside(user, room, ..) => {
                format!("membership {user} {room}")
            }
            // The graph may bring an exit after the invite that follows it.
            Self::Membership(.., None) => return None,
            Self::Received(user, device, ..) => format!("{RECEIVED} {user} {device}"),
            Self::Peer(room, peer) => format!("peer {room} {peer}"),
            Self::NewSlot(room, kind, key) => format!("slot {room} {kind:?} {key}"),
            Self::RoomPurged(room) | Self::PurgeAwaitsDelivery(room) | Self::PurgeUndone(room) => {
                format!("purge {room}")
            }
            Self::Redacted(_, event, _) | Self::RedactionUndone(event) => {
                format!("redaction {event}")
            }
        })
    }

    /// The subjects on which a later entry outdates this one. A lost name may have been given to another.
    pub(crate) fn outdated_by(&self) -> impl Iterator<Item = String> {
        let other = match self {
            Self::Refreshed(user, device) => Some(session_of(user, device)),
            Self::PasswordHash(user, _)
            | Self::Admin(user, _)
            | Self::Suspended(user, _)
            | Self::Locked(user, _)
            | Self::Erased(user, _)
            | Self::Deactivated(user)
            | Self::Reactivated(user) => Some(creation_of(user)),
            _ => None,
        };
        let all = matches!(self, Self::PasswordHash(..)).then(|| ALL_PASSWORDS.to_owned());
        self.subject().into_iter().chain(other).chain(all)
    }

    /// Whether it takes away some of a room's history, or says that a restore was meant to undo that.
    pub(crate) fn is_removal(&self) -> bool {
        matches!(
            self,
            Self::RoomPurged(_)
                | Self::PurgeAwaitsDelivery(_)
                | Self::PurgeUndone(_)
                | Self::Redacted(..)
                | Self::RedactionUndone(_)
        )
    }

    /// The same in the shape that 9ad26035 reads, if that is another. An operator may go back to it.
    pub(crate) fn in_earlier_shape(&self) -> Option<Self> {
        let Self::Redacted(room, event, Some(_)) = self else { return None };
        Some(Self::Redacted(room.clone(), event.clone(), None))
    }

    /// Whether it deletes what no later entry on its subject brings back.
    pub(crate) fn is_end(&self) -> bool {
        matches!(self, Self::LoggedOut(..) | Self::Deactivated(_))
    }
}

fn creation_of(user: &UserId) -> String {
    format!("creation {user}")
}

pub(crate) fn session_of(user: &UserId, device: &DeviceId) -> String {
    format!("session {user} {device}")
}
