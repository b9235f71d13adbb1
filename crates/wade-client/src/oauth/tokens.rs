//! Giving tokens for a grant, and taking them back (RFC 7009).

use std::time::Duration;

use axum::response::Response;
use http::{HeaderValue, header::CACHE_CONTROL};
use ruma::api::error::ErrorCode;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use wade_accounts::{NewSession, Sessions, Tokens};
use wade_http::{Anyone, Incoming, Json, MatrixError, Reply, Result};
use wade_limits::Address;

use super::{
    CodeGrants, DEVICE_GRANT, DeviceGrants,
    client::Client,
    refusal::{as_oauth, refusal},
};
use crate::account::Entrance;

pub(crate) struct Issued {
    tokens: Tokens,
    /// `None` if it is as before.
    scope: Option<String>,
}

impl Reply for Issued {
    fn render(self) -> Result<Response> {
        let (refresh_token, lifetime) = self.tokens.refresh_token.unzip();
        let mut body = json!({
            "token_type": "Bearer",
            "access_token": self.tokens.access_token,
            "refresh_token": refresh_token,
            "expires_in": lifetime.map(|time| time.as_secs()),
        });
        if let Some(scope) = self.scope {
            body["scope"] = scope.into();
        }
        let mut response = Json(body).render()?;
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        Ok(response)
    }
}

fn form<T: DeserializeOwned>(request: &Incoming) -> Result<T> {
    request.form().map_err(as_oauth("invalid_request"))
}

pub(crate) async fn issue(
    (entrance, codes, devices): (Entrance, CodeGrants, DeviceGrants),
    address: Address,
    request: Incoming,
) -> Result<Issued> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Form {
        grant_type: String,
        client_id: String,
        refresh_token: String,
    }
    let Form { grant_type, client_id, refresh_token } = form(&request)?;
    if grant_type == "refresh_token" {
        let tokens = entrance.sessions.refresh(&refresh_token).await;
        // A client logs out on any other refusal, and its session is to outlast the lock.
        if tokens.as_ref().is_err_and(|error| *error.errcode() == ErrorCode::UserLocked) {
            return Err(MatrixError::limit_exceeded(Duration::from_mins(1)));
        }
        return Ok(Issued { tokens: tokens.map_err(as_oauth("invalid_grant"))?, scope: None });
    }
    let client = Client::with_id(&client_id).map_err(as_oauth("invalid_client"))?;
    let (who, scope) = match &*grant_type {
        "authorization_code" => codes.redeem(form(&request)?)?,
        DEVICE_GRANT => devices.redeem(form(&request)?)?,
        _ => return Err(refusal("unsupported_grant_type", "The server's metadata lists them")),
    };
    let new = NewSession {
        device_id: Some(scope.device_id.clone()),
        display_name: client.client_name,
        wants_refresh_token: true,
        address: Some(address),
        appservice: None,
    };
    Ok(Issued {
        tokens: entrance.start_session(&who, new).await.map_err(as_oauth("invalid_grant"))?.tokens,
        scope: Some(scope.granted()),
    })
}

pub(crate) async fn revoke(
    sessions: Sessions,
    _: Anyone,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Form {
        token: String,
    }
    sessions.revoke(&form::<Form>(&request)?.token).await?;
    Ok(Json(json!({})))
}
