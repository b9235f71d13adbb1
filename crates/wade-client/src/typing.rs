//! Typing notifications.

use ruma::api::client::typing::create_typing_event::v3::{self as set, Typing as State};
use wade_ephemeral::Typing;
use wade_http::Result;

use crate::session::Session;

pub(crate) async fn set(
    typing: Typing,
    session: Session,
    request: set::Request,
) -> Result<set::Response> {
    session.require_own(&request.user_id)?;
    let timeout = match request.state {
        State::Yes(info) => Some(info.timeout),
        State::No => None,
    };
    typing.set(&request.room_id, &request.user_id, timeout).await?;
    Ok(set::Response::new())
}
