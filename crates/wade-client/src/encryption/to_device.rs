//! Sending messages to devices.

use ruma::api::client::to_device::send_event_to_device::v3 as send;
use wade_encryption::ToDevice;
use wade_http::Result;

use crate::session::Session;

pub(crate) async fn send(
    to_device: ToDevice,
    session: Session,
    request: send::Request,
) -> Result<send::Response> {
    let messages = request.messages.into_iter().map(|(user, contents)| {
        (
            user,
            contents.into_iter().map(|(device, content)| (device, content.into_json())).collect(),
        )
    });
    let (sender, event_type) =
        ((&*session.user_id, &*session.device_id), request.event_type.to_string());
    to_device.send(sender, &event_type, &request.txn_id, messages.collect()).await?;
    Ok(send::Response::new())
}
