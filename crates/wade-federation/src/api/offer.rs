//! A member event that a peer hands us in a handshake, outside any transaction.

use ruma::{CanonicalJsonObject, EventId, OwnedUserId, RoomId, ServerName};
use serde_json::value::RawValue;
use wade_graph::{Body, Identity, Malformed, Membership, RoomVersion, Unverified, Verified};
use wade_http::MatrixError;
use wade_keys::{WayIn, verify::Verifier};

use super::gate::Result;

/// What the request says of the event.
pub(super) struct Offer<'a> {
    pub(super) origin: &'a ServerName,
    pub(super) room: &'a RoomId,
    pub(super) id: &'a EventId,
    pub(super) membership: Membership,
}

/// An event that is what its request says, and whose signatures have not been checked.
pub(super) struct Offered {
    pub(super) sender: OwnedUserId,
    pub(super) target: OwnedUserId,
    pub(super) content: CanonicalJsonObject,
    version: RoomVersion,
    event: Unverified,
}

impl Offer<'_> {
    pub(super) fn parse(self, version: RoomVersion, json: &RawValue) -> Result<Offered> {
        let event = Unverified::parse(version, json).map_err(malformed)?;
        let claim = event.claimed();
        let fault = match claim.target() {
            _ if claim.room_id() != self.room => "is not in the room that the path names",
            _ if claim.membership() != Some(self.membership) => "has the wrong type or membership",
            _ if claim.id() != self.id => "does not have the ID that the path names",
            _ if event.body() != Body::Intact => "does not match its content hash",
            _ if claim.sender().server_name() != self.origin => {
                return Err(MatrixError::forbidden("The sender is not on your server").into());
            }
            None => "is not about a user",
            Some(target) => {
                let (sender, target) = (claim.sender().to_owned(), target.to_owned());
                let content = claim.content_as().unwrap_or_default();
                return Ok(Offered { sender, target, content, version, event });
            }
        };
        Err(MatrixError::bad_json(format!("The event {fault}")).into())
    }
}

impl Offered {
    /// Adds our signature, which nobody sees unless the event is then verified and accepted.
    pub(super) fn countersign(mut self, identity: &Identity) -> Result<Self> {
        self.event = self.event.countersigned(self.version, identity).map_err(malformed)?;
        Ok(self)
    }

    pub(super) async fn verify(self, verifier: &Verifier, way: &WayIn) -> Result<Verified> {
        Ok(verifier.verify_one(way, self.event).await.map_err(MatrixError::forbidden)?)
    }
}

fn malformed(error: Malformed) -> MatrixError {
    match error {
        Malformed::TooLarge => MatrixError::too_large(error),
        Malformed::Invalid(_) => MatrixError::bad_json(error),
    }
}
