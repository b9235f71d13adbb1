//! The user directory.

use ruma::api::client::user_directory::search_users::v3::Request;
use wade_directory::{FoundUsers, UserDirectory};
use wade_http::{Json, Result};
use wade_limits::directory::FOUND_USERS;

use crate::{rooms::search::Searches, session::Session};

pub(crate) async fn search(
    (directory, searches): (UserDirectory, Searches),
    Session { user_id, .. }: Session,
    Request { search_term, limit, .. }: Request,
) -> Result<Json<FoundUsers>> {
    let limit = usize::try_from(limit).map_or(FOUND_USERS, |limit| limit.min(FOUND_USERS));
    let searcher = user_id.clone();
    searches
        .run(user_id, move |_| Ok(Json(directory.search(&searcher, &search_term, limit)?)))
        .await
}
