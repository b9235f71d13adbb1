//! Registration and login by an application service, whose token stands in for a password.

use std::sync::Arc;

use http::StatusCode;
use ruma::{OwnedUserId, UserId, api::error::ErrorCode};
use serde::Deserialize;
use wade_accounts::Accounts;
use wade_appservices::Appservices;
use wade_http::{Incoming, MatrixError, Result};

use crate::{appservices::require, rate_limit::Limiters};

pub(super) const LOGIN_TYPE: &str = "m.login.application_service";

#[derive(Clone)]
pub(crate) struct AppserviceUsers {
    pub appservices: Appservices,
    pub accounts: Accounts,
    pub limiters: Arc<Limiters>,
}

impl AppserviceUsers {
    /// The ID of the application service that makes `request`.
    pub(super) fn caller(&self, request: &Incoming) -> Result<String> {
        Ok(require(&self.appservices, request)?.id().to_owned())
    }

    /// Creates the account that a registration asks for.
    pub(super) async fn register(&self, request: &Incoming) -> Result<OwnedUserId> {
        #[derive(Deserialize)]
        struct Names {
            username: Option<String>,
            /// What older bridges send instead.
            user: Option<String>,
        }
        let (appservice, names) = (require(&self.appservices, request)?, request.json::<Names>()?);
        let name = names.user.or(names.username);
        let name = name.ok_or_else(|| MatrixError::missing_param("`username` is missing"))?;
        // As in Synapse, the name is taken as it is. Bridges have long had users with capitals.
        let server_name = appservice.sender().server_name();
        let user = UserId::parse(format!("@{name}:{server_name}")).ok().filter(|id| {
            id.server_name() == server_name && !name.is_empty() && id.validate_historical().is_ok()
        });
        let user = user.filter(|id| id.as_str().len() <= ruma::ID_MAX_BYTES).ok_or_else(|| {
            MatrixError::bad_request(ErrorCode::InvalidUsername, "That does not make a user ID")
        })?;
        self.appservices.check_may_register(Some(&appservice), &user)?;
        self.accounts.create_for_appservice(&user).await?;
        Ok(user)
    }

    /// The user whom a login names by localpart or ID, if the caller may log in as them.
    pub(super) async fn identify(&self, request: &Incoming, name: &str) -> Result<OwnedUserId> {
        let appservice = require(&self.appservices, request)?;
        let user = UserId::parse_with_server_name(name, appservice.sender().server_name());
        let user = user.map_err(MatrixError::invalid_param)?;
        if !appservice.has_user(&user) {
            let why = "That user is outside the application service's namespace";
            return Err(MatrixError::new(StatusCode::FORBIDDEN, ErrorCode::Exclusive, why));
        }
        if appservice.is_rate_limited_as(&user) {
            self.limiters.changes.admit(&user)?;
        }
        self.accounts.is_suspended(&user).await?;
        Ok(user)
    }
}
