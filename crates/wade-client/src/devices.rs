//! Listing, renaming and deleting a user's devices.

use std::collections::HashSet;

use http::StatusCode;
use ruma::{
    MilliSecondsSinceUnixEpoch, UInt,
    api::client::{
        admin::get_user_info::v3 as whois,
        device::{
            self, delete_device::v3 as delete_one, delete_devices::v3 as delete_many,
            get_device::v3 as get_one, get_devices::v3 as get_all, update_device::v3 as update,
        },
    },
};
use serde_json::{Value, json};
use wade_accounts::{Accounts, NewSession, Role, Sessions};
use wade_http::{Json, Result, WithStatus};
use wade_sso::Action;
use wade_store::devices::Device;

use crate::{
    account::{Interactive, Reauthentication},
    session::Session,
};

pub(crate) async fn get_all(
    sessions: Sessions,
    session: Session,
    _: get_all::Request,
) -> Result<get_all::Response> {
    let devices = sessions.devices(&session.user_id).await?;
    Ok(get_all::Response::new(devices.into_iter().map(shown).collect()))
}

pub(crate) async fn get_one(
    sessions: Sessions,
    session: Session,
    request: get_one::Request,
) -> Result<get_one::Response> {
    Ok(get_one::Response::new(shown(sessions.device(&session.user_id, &request.device_id).await?)))
}

/// An application service creates a device this way.
pub(crate) async fn update(
    sessions: Sessions,
    session: Session,
    request: update::Request,
) -> Result<WithStatus<update::Response>> {
    let update::Request { device_id, display_name, .. } = request;
    let status = match sessions.device(&session.user_id, &device_id).await {
        Err(error) if error.status() == StatusCode::NOT_FOUND && session.appservice().is_some() => {
            // Nobody is given its access token.
            let new = NewSession { device_id: Some(device_id), display_name, ..<_>::default() };
            sessions.start(&session.user_id, new).await?;
            StatusCode::CREATED
        }
        device => {
            let device = device?;
            if let Some(name) = display_name {
                sessions.rename(&device, name).await?;
            }
            StatusCode::OK
        }
    };
    Ok(WithStatus(status, update::Response::new()))
}

pub(crate) async fn delete_one(
    (stage, sessions): (Reauthentication, Sessions),
    session: Session,
    delete_one::Request { device_id, auth, .. }: delete_one::Request,
) -> Result<Interactive<delete_one::Response>> {
    let delete = async {
        sessions.end(&session.user_id, |device| device == device_id).await?;
        Ok(delete_one::Response::new())
    };
    stage.guard(&session, Action::DeleteDevices, auth, delete).await
}

pub(crate) async fn delete_many(
    (stage, sessions): (Reauthentication, Sessions),
    session: Session,
    delete_many::Request { devices, auth, .. }: delete_many::Request,
) -> Result<Interactive<delete_many::Response>> {
    let devices = HashSet::<_>::from_iter(devices);
    let delete = async {
        sessions.end(&session.user_id, |device| devices.contains(device)).await?;
        Ok(delete_many::Response::new())
    };
    stage.guard(&session, Action::DeleteDevices, auth, delete).await
}

/// When each of a user's devices was last used, for that user or an administrator.
pub(crate) async fn whois(
    (accounts, sessions): (Accounts, Sessions),
    session: Session,
    whois::Request { user_id, .. }: whois::Request,
) -> Result<Json<Value>> {
    if accounts.role(&session.user_id).await? != Role::Admin
        || session.is_suspended
        || session.appservice().is_some()
        || sessions.is_of_an_appservice(&session.user_id, &session.device_id).await?
    {
        session.require_own(&user_id)?;
    }
    let entry = |Device { device_id, last_seen, last_address, .. }| {
        (
            device_id.to_string(),
            json!({ "sessions": [{ "connections": [{ "ip": last_address, "last_seen": last_seen }] }] }),
        )
    };
    let devices = Value::from_iter(sessions.devices(&user_id).await?.into_iter().map(entry));
    Ok(Json(json!({ "user_id": user_id, "devices": devices })))
}

fn shown(
    Device { device_id, display_name, last_seen, last_address, .. }: Device,
) -> device::Device {
    let mut shown = device::Device::new(device_id);
    (shown.display_name, shown.last_seen_ip) = (display_name, last_address);
    shown.last_seen_ts =
        UInt::new(last_seen).filter(|_| last_seen > 0).map(MilliSecondsSinceUnixEpoch);
    shown
}
