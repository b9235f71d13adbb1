//! Registration tokens, each for so many accounts or for so long.

use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use wade_accounts::{RegistrationTokens, TokenLimits};
use wade_http::{Incoming, Json, Result};
use wade_store::registration_tokens::RegistrationToken;

use crate::admin::Admin;

const DEFAULT_LENGTH: u8 = 16;

/// A limit that is left out stays as it is, and one that is `null` is lifted.
#[derive(Deserialize)]
struct Body {
    token: Option<String>,
    length: Option<u8>,
    #[serde(default, deserialize_with = "present")]
    uses_allowed: Option<Option<u64>>,
    #[serde(default, deserialize_with = "present")]
    expiry_time: Option<Option<u64>>,
}

fn present<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Option<u64>>, D::Error> {
    Option::deserialize(field).map(Some)
}

impl Body {
    fn applied_to(&self, limits: TokenLimits) -> TokenLimits {
        TokenLimits {
            uses_allowed: self.uses_allowed.unwrap_or(limits.uses_allowed),
            expiry: self.expiry_time.unwrap_or(limits.expiry),
        }
    }
}

pub(crate) async fn list(
    tokens: RegistrationTokens,
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Filter {
        valid: Option<bool>,
    }
    let (mut all, Filter { valid }) = (tokens.all().await?, request.query()?);
    all.retain(|token| valid.is_none_or(|valid| valid == RegistrationTokens::is_valid(token)));
    Ok(Json(json!({ "registration_tokens": Vec::from_iter(all.into_iter().map(describe)) })))
}

pub(crate) async fn get(
    tokens: RegistrationTokens,
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    Ok(Json(describe(tokens.get(named_in(&request)).await?)))
}

pub(crate) async fn create(
    tokens: RegistrationTokens,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let body: Body = request.json()?;
    let limits = body.applied_to(TokenLimits { uses_allowed: None, expiry: None });
    let length = body.length.unwrap_or(DEFAULT_LENGTH).into();
    let token = body.token.unwrap_or_else(|| Alphanumeric.sample_string(&mut rand::rng(), length));
    let token = tokens.add(token, limits).await?;
    admin.did("has made a registration token");
    Ok(Json(describe(token)))
}

pub(crate) async fn change(
    tokens: RegistrationTokens,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let body: Body = request.json()?;
    let token = tokens.change(named_in(&request), |old| body.applied_to(old)).await?;
    admin.did("has changed a registration token");
    Ok(Json(describe(token)))
}

pub(crate) async fn delete(
    tokens: RegistrationTokens,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    tokens.remove(named_in(&request)).await?;
    admin.did("has deleted a registration token");
    Ok(Json(json!({})))
}

/// The path that makes a token is also that of a token named `new`.
fn named_in(request: &Incoming) -> &str {
    request.path_args().first().map_or("new", String::as_str)
}

/// A registration here has one step, so none is ever pending.
fn describe(
    RegistrationToken { token, uses_allowed, completed, expiry }: RegistrationToken,
) -> Value {
    json!({
        "token": token,
        "uses_allowed": uses_allowed,
        "pending": 0,
        "completed": completed,
        "expiry_time": expiry,
    })
}
