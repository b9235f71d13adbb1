//! Where users' notifications are pushed to.

use ruma::{OwnedDeviceId, OwnedUserId, api::client::push::Pusher};
use serde_json::{Value, json};
use wade_store::pushers::PusherKey;

use super::{accounts::has_sessions, devices::IS_COPIED};
use crate::{Error, Result, source::Json, steps::Steps};

type Row = (
    OwnedUserId,
    Option<OwnedDeviceId>,
    String,
    bool,
    String,
    String,
    String,
    String,
    Option<String>,
    Option<String>,
    Option<Json<Value>>,
    u64,
);

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let has_sessions = has_sessions(steps.config);
    // An old pusher names its access token instead of its device.
    let sql = format!(
        "SELECT p.user_name, d.device_id, p.kind, p.enabled IS NOT FALSE, p.app_id, p.pushkey,
            p.app_display_name, p.device_display_name, p.profile_tag, p.lang, p.data, p.ts
         FROM pushers p LEFT JOIN access_tokens a ON a.id = p.access_token
         LEFT JOIN users u ON u.name = p.user_name
         LEFT JOIN devices d ON d.user_id = p.user_name AND {has_sessions}
            AND d.device_id = COALESCE(p.device_id, a.device_id) AND {IS_COPIED}
         ORDER BY p.id"
    );
    steps.copy("pushers", &sql, |row: Row, batch| {
        let (user_id, device, kind, is_on, app_id, pushkey, app, name, tag, lang, data, time) = row;
        if kind != "http" {
            return Err(Error::unfit("Wade sends no email", app_id));
        }
        let Some(device) = device.filter(|_| is_on) else {
            return Err(Error::unfit(
                "they are switched off, or have no device that is logged in",
                app_id,
            ));
        };
        let pusher = json!({
            "kind": kind,
            "app_id": app_id,
            "pushkey": pushkey,
            "app_display_name": app,
            "device_display_name": name,
            "profile_tag": tag.filter(|tag| !tag.is_empty()),
            "lang": lang.unwrap_or_else(|| "en".to_owned()),
            "data": data.map(|Json(data)| data),
        });
        let json = serde_json::to_string(&serde_json::from_str::<Pusher>(&pusher.to_string())?)?;
        batch.set_pusher(&PusherKey { user_id, app_id, pushkey }, &device, json, time / 1000);
        Ok(())
    })
}
