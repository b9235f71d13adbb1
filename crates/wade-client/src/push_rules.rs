//! Push rules, which clients read before their first sync and evaluate for themselves.

use ruma::{api::client::push::get_pushrules_all::v3 as get_all, push::Ruleset};
use wade_http::Result;

use crate::session::Session;

/// Rules cannot be edited yet, so everyone has the specification's defaults.
pub(crate) async fn get_all(
    (): (),
    session: Session,
    _: get_all::Request,
) -> Result<get_all::Response> {
    Ok(get_all::Response::new(Ruleset::server_default(&session.user_id)))
}
