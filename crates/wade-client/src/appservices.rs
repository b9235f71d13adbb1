//! The endpoints that only application services use, and how they are recognized.

use std::sync::Arc;

use http::StatusCode;
use ruma::api::{
    auth_scheme::AppserviceToken,
    client::{
        appservice::{request_ping::v1 as ping, set_room_visibility::v3 as set_visibility},
        room::Visibility,
    },
    error::ErrorCode,
};
use serde_json::value::{RawValue, to_raw_value};
use wade_appservices::{Appservice, Appservices};
use wade_directory::Directory;
use wade_graph::Event;
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies};
use wade_limits::Payer;
use wade_rooms::{Room, Rooms, View};

use crate::{
    reading::{ClientEvent, Context},
    session::Session,
};

/// A caller with an `as_token`.
pub(crate) struct AsAppservice(Appservice);

impl Satisfies<AppserviceToken> for AsAppservice {}

impl<S: Sync> Caller<S> for AsAppservice
where
    Session: Caller<S>,
{
    const NEEDS_BODY: bool = false;

    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        let appservice = Session::authenticate(request, services).await?.appservice().cloned();
        appservice
            .map(Self)
            .ok_or_else(|| MatrixError::forbidden("This is for application services"))
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(Payer::User(self.0.sender().to_owned()))
    }
}

/// The application service whose token a request to a public endpoint must carry.
pub(crate) fn require(all: &Appservices, request: &Incoming) -> Result<Appservice> {
    all.authenticate(&request.access_token()?, request.ip()).ok_or_else(|| {
        let why = "That is not the token of an application service";
        MatrixError::new(StatusCode::UNAUTHORIZED, ErrorCode::UnknownToken, why)
    })
}

/// Refuses a room that is not public, unless one of the application service's users is in it. An
/// alias would get it sent the room's events, and a listing would show everybody the room's summary.
pub(crate) async fn check_may_name(appservice: &Appservice, room: &Room) -> Result<()> {
    let appservice = appservice.clone();
    let has_access = move |view: &View| -> wade_rooms::Result<bool> {
        Ok(view.is_public()? || appservice.a_member_of(view)?.is_some())
    };
    let why = "The room is private, and none of the application service's users is in it";
    room.read(has_access).await?.then_some(()).ok_or_else(|| MatrixError::forbidden(why))
}

/// An event as it goes into a transaction.
pub(crate) fn present(view: &View, event: Arc<Event>) -> wade_rooms::Result<Box<RawValue>> {
    let event = ClientEvent::with_replaced(view, event, Context::Alone)?.without_reason(view);
    Ok(to_raw_value(&event).map_err(wade_store::Error::damaged)?)
}

pub(crate) async fn ping(
    (): (),
    AsAppservice(appservice): AsAppservice,
    request: ping::Request,
) -> Result<ping::Response> {
    if request.appservice_id != appservice.id() {
        return Err(MatrixError::forbidden("That is the ID of another application service"));
    }
    Ok(ping::Response::new(appservice.ping(request.transaction_id.as_deref()).await?))
}

pub(crate) async fn set_visibility(
    (directory, rooms): (Directory, Rooms),
    AsAppservice(appservice): AsAppservice,
    request: set_visibility::Request,
) -> Result<set_visibility::Response> {
    let room = rooms.get(&request.room_id).ok_or_else(|| MatrixError::not_found("No such room"))?;
    let is_listed = match request.visibility {
        Visibility::Public => true,
        Visibility::Private => false,
        _ => return Err(MatrixError::invalid_param("`visibility` is `public` or `private`")),
    };
    if is_listed {
        check_may_name(&appservice, &room).await?;
    }
    let instance = appservice.instance_id(&request.network_id);
    directory.set_in_network(&instance, room.id(), is_listed).await?;
    Ok(set_visibility::Response::new())
}
