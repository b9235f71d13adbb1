//! Sending a user a server notice.

use ruma::OwnedUserId;
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use wade_client::Notices;
use wade_http::{Incoming, Json, MatrixError, Result};

use crate::admin::Admin;

#[derive(Deserialize)]
struct Request {
    user_id: OwnedUserId,
    content: Box<RawValue>,
    r#type: Option<String>,
}

/// The path may end in a transaction ID.
pub(crate) async fn send(notices: Notices, admin: Admin, request: Incoming) -> Result<Json<Value>> {
    let Request { user_id, content, r#type } = request.json()?;
    if r#type.is_some_and(|it| it != "m.room.message") {
        return Err(MatrixError::invalid_param("A notice can only be an `m.room.message`"));
    }
    let transaction = request.path_args().first().map(|id| (&*admin.user_id, id.as_str().into()));
    let event_id = notices.send(&user_id, &content, transaction).await?;
    admin.did(format_args!("sent {user_id} a notice"));
    Ok(Json(json!({ "event_id": event_id })))
}
