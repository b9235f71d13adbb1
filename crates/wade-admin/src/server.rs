//! Facts about the server as a whole.

use serde_json::{Value, json};
use wade_http::{Incoming, Json, Result};

use crate::admin::Admin;

pub(crate) async fn version((): (), _: Admin, _: Incoming) -> Result<Json<Value>> {
    Ok(Json(json!({ "server_version": concat!("Wade ", env!("CARGO_PKG_VERSION")) })))
}
