//! Receipts, and the read marker that is set through the same endpoints.

use ruma::{
    OwnedEventId, RoomId, UserId,
    api::client::{
        read_marker::set_read_marker::v3 as read_markers,
        receipt::create_receipt::v3::{self as create, ReceiptType as Requested},
    },
    events::{
        RoomAccountDataEventType,
        receipt::{ReceiptThread, ReceiptType},
    },
};
use serde_json::{json, value::to_raw_value};
use wade_account_data::{AccountData, Key};
use wade_ephemeral::Receipts;
use wade_http::{MatrixError, Result};

use crate::session::Session;

pub(crate) async fn create(
    (receipts, account_data): (Receipts, AccountData),
    Session { user_id, .. }: Session,
    create::Request { room_id, receipt_type, event_id, thread, .. }: create::Request,
) -> Result<create::Response> {
    let receipt_type = match receipt_type {
        Requested::Read => ReceiptType::Read,
        Requested::ReadPrivate => ReceiptType::ReadPrivate,
        Requested::FullyRead if thread == ReceiptThread::Unthreaded => {
            receipts.require_joined(&room_id, &user_id).await?;
            set_read_marker(&account_data, &room_id, &user_id, event_id).await?;
            return Ok(create::Response::new());
        }
        _ => return Err(MatrixError::invalid_param("No such receipt, with that `thread_id`")),
    };
    receipts.set(&room_id, &user_id, receipt_type, &event_id, &thread).await?;
    Ok(create::Response::new())
}

pub(crate) async fn read_markers(
    (receipts, account_data): (Receipts, AccountData),
    Session { user_id, .. }: Session,
    request: read_markers::Request,
) -> Result<read_markers::Response> {
    let read_markers::Request { room_id, fully_read, read_receipt, private_read_receipt, .. } =
        request;
    receipts.require_joined(&room_id, &user_id).await?;
    for (receipt_type, event) in
        [(ReceiptType::Read, read_receipt), (ReceiptType::ReadPrivate, private_read_receipt)]
    {
        let Some(event) = event else { continue };
        receipts.set(&room_id, &user_id, receipt_type, &event, &ReceiptThread::Unthreaded).await?;
    }
    if let Some(event) = fully_read {
        set_read_marker(&account_data, &room_id, &user_id, event).await?;
    }
    Ok(read_markers::Response::new())
}

async fn set_read_marker(
    account_data: &AccountData,
    room: &RoomId,
    user: &UserId,
    event: OwnedEventId,
) -> Result<()> {
    let content = to_raw_value(&json!({ "event_id": event })).map_err(MatrixError::internal)?;
    account_data.set(&Key::in_room(user, room, RoomAccountDataEventType::FullyRead), content).await
}
