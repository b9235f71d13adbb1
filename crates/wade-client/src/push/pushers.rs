//! Setting and listing pushers.

use ruma::api::client::push::{
    get_pushers::v3 as list,
    set_pusher::v3::{self as set, PusherAction},
};
use wade_http::{MatrixError, Result};
use wade_push::Pushers;

use crate::session::Session;

pub(crate) async fn list(
    pushers: Pushers,
    session: Session,
    _: list::Request,
) -> Result<list::Response> {
    Ok(list::Response::new(pushers.list(&session.user_id).await?))
}

pub(crate) async fn set(
    pushers: Pushers,
    session: Session,
    request: set::Request,
) -> Result<set::Response> {
    match request.action {
        PusherAction::Post(it) => {
            pushers.set(&session.user_id, session.device()?, it.pusher, it.append).await?
        }
        PusherAction::Delete(ids) => pushers.remove(&session.user_id, ids).await?,
        _ => return Err(MatrixError::invalid_param("That is not a way to change a pusher")),
    }
    Ok(set::Response::new())
}
