//! The user directory.

use std::sync::Arc;

use ruma::{UserId, api::client::user_directory::search_users::v3::Request};
use wade_appservices::Appservices;
use wade_directory::{FoundUsers, UserDirectory};
use wade_http::{Json, Result};
use wade_limits::directory::FOUND_USERS;
use wade_store::{Store, accounts::NOTICES_LOCALPART};

use crate::{rooms::search::Searches, session::Session, settings::Settings};

pub(crate) async fn search(
    (directory, searches, settings, appservices): (
        UserDirectory,
        Searches,
        Arc<Settings>,
        Appservices,
    ),
    Session { user_id, .. }: Session,
    Request { search_term, limit, .. }: Request,
) -> Result<Json<FoundUsers>> {
    let limit = usize::try_from(limit).map_or(FOUND_USERS, |limit| limit.min(FOUND_USERS));
    let searcher = user_id.clone();
    let search = move |store: &Store| {
        // A bridge's users stand for people who have not joined this community.
        let is_listed = |user: &UserId| {
            settings.finds_all_local_users
                && user.localpart() != NOTICES_LOCALPART
                && appservices.check_may_register(None, user).is_ok()
        };
        Ok(Json(directory.search(store, &searcher, &search_term, limit, is_listed)?))
    };
    searches.run(user_id, search).await
}
