//! Sending messages to devices.

use ruma::{OwnedTransactionId, api::client::to_device::send_event_to_device::v3 as send};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_encryption::ToDevice;
use wade_http::{Incoming, MatrixError, Result};

use crate::session::Session;

pub(crate) const PATH: &str = "/_matrix/client/v3/sendToDevice/{event_type}/{txn_id}";
pub(crate) const OLD_PATH: &str = "/_matrix/client/r0/sendToDevice/{event_type}/{txn_id}";

/// ruma's request would fail as a whole for one odd recipient.
#[derive(Deserialize)]
struct Body {
    messages: Box<RawValue>,
}

pub(crate) async fn send(
    to_device: ToDevice,
    session: Session,
    request: Incoming,
) -> Result<send::Response> {
    let Body { messages } = request.json()?;
    if !messages.get().starts_with('{') {
        return Err(MatrixError::bad_json("`messages` is an object"));
    }
    let (event_type, transaction) = (&request.path_args()[0], &request.path_args()[1]);
    let sender = (&*session.user_id, &*session.device_id);
    to_device.send(sender, event_type, &OwnedTransactionId::from(&**transaction), messages).await?;
    Ok(send::Response::new())
}
