//! Every endpoint of the admin API, by module.
//!
//! Where Synapse has an endpoint for the purpose, ours has its path and shape, so that existing
//! tools work. The others are under `/_wade/admin`.

use http::Method;
use wade_http::Routes;

use crate::{
    invites, media, notices, redaction, reports, rooms, server, services::Services, status, tokens,
    users,
};

type Api = Routes<Services>;

pub(crate) fn all(services: Services) -> Api {
    let modules = [invites, media, reports, rooms, server, status, tokens, users];
    modules.into_iter().fold(Routes::new(services), |routes, module| module(routes))
}

#[rustfmt::skip]
fn invites(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_wade/admin/v1/invites", invites::list)
        .serve_raw(Method::POST, "/_wade/admin/v1/invites/reject", invites::reject)
}

#[rustfmt::skip]
fn media(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/media", media::of_user)
        .serve_raw(Method::GET, "/_synapse/admin/v1/room/{room_id}/media", media::in_room)
        .serve_raw(Method::POST, "/_synapse/admin/v1/media/quarantine/{server_name}/{media_id}", media::quarantine)
        .serve_raw(Method::POST, "/_synapse/admin/v1/media/unquarantine/{server_name}/{media_id}", media::unquarantine)
        .serve_raw(Method::POST, "/_synapse/admin/v1/user/{user_id}/media/quarantine", media::quarantine_of_user)
        .serve_raw(Method::POST, "/_synapse/admin/v1/room/{room_id}/media/quarantine", media::quarantine_in_room)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/media/{server_name}/{media_id}", media::delete)
        .serve_raw(Method::GET, "/_synapse/admin/v1/statistics/users/media", media::statistics)
}

#[rustfmt::skip]
fn reports(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_synapse/admin/v1/event_reports", reports::of_events)
        .serve_raw(Method::GET, "/_synapse/admin/v1/event_reports/{id}", reports::get)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/event_reports/{id}", reports::delete)
        .serve_raw(Method::GET, "/_synapse/admin/v1/user_reports", reports::of_users)
        .serve_raw(Method::GET, "/_synapse/admin/v1/user_reports/{id}", reports::get)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/user_reports/{id}", reports::delete)
        .serve_raw(Method::GET, "/_wade/admin/v1/reports", reports::all)
}

#[rustfmt::skip]
fn rooms(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_synapse/admin/v1/rooms", rooms::list::all)
        .serve_raw(Method::GET, "/_synapse/admin/v1/rooms/{room_id}", rooms::list::one)
        .serve_raw(Method::GET, "/_synapse/admin/v1/rooms/{room_id}/members", rooms::state::members)
        .serve_raw(Method::GET, "/_synapse/admin/v1/rooms/{room_id}/state", rooms::state::all)
        .serve_raw(Method::GET, "/_synapse/admin/v1/rooms/{room_id}/context/{event_id}", rooms::context::get)
        .serve_raw(Method::POST, "/_synapse/admin/v1/rooms/{room_id}/make_room_admin", rooms::power::make_admin)
        .serve_raw(Method::POST, "/_synapse/admin/v1/join/{room_id_or_alias}", rooms::join::force)
        .serve_raw(Method::GET, "/_synapse/admin/v1/rooms/{room_id}/block", rooms::block::get)
        .serve_raw(Method::PUT, "/_synapse/admin/v1/rooms/{room_id}/block", rooms::block::set)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/rooms/{room_id}", rooms::delete::delete)
        .serve_raw(Method::DELETE, "/_synapse/admin/v2/rooms/{room_id}", rooms::delete::delete)
        .serve_raw(Method::GET, "/_synapse/admin/v2/rooms/{room_id}/delete_status", rooms::delete::statuses)
        .serve_raw(Method::GET, "/_synapse/admin/v2/rooms/delete_status/{room_id}", rooms::delete::status)
        .serve_raw(Method::GET, "/_wade/admin/v1/rooms/{room_id}/servers", rooms::servers::compare)
}

#[rustfmt::skip]
fn server(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_synapse/admin/v1/server_version", server::version)
        .serve_raw(Method::GET, "/_synapse/admin/v1/federation/destinations", server::destinations)
        .serve_raw(Method::GET, "/_synapse/admin/v1/federation/destinations/{server_name}", server::destination)
        .serve_raw(Method::GET, "/_synapse/admin/v1/federation/destinations/{server_name}/rooms", server::rooms_shared_with)
}

fn status(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_wade/admin/v1/status", status::status)
        .serve_raw(Method::GET, "/_wade/admin/v1/disk", status::disk::disk)
        .serve_raw(Method::GET, "/_wade/admin/v1/peers/{server_name}", status::peers::one)
        .serve_raw(Method::GET, "/_wade/status", status::page::file)
        .serve_raw(Method::GET, "/_wade/status/{file}", status::page::file)
}

#[rustfmt::skip]
fn tokens(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_synapse/admin/v1/registration_tokens", tokens::list)
        .serve_raw(Method::POST, "/_synapse/admin/v1/registration_tokens/new", tokens::create)
        .serve_raw(Method::GET, "/_synapse/admin/v1/registration_tokens/new", tokens::get)
        .serve_raw(Method::PUT, "/_synapse/admin/v1/registration_tokens/new", tokens::change)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/registration_tokens/new", tokens::delete)
        .serve_raw(Method::GET, "/_synapse/admin/v1/registration_tokens/{token}", tokens::get)
        .serve_raw(Method::PUT, "/_synapse/admin/v1/registration_tokens/{token}", tokens::change)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/registration_tokens/{token}", tokens::delete)
}

#[rustfmt::skip]
fn users(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_synapse/admin/v2/users", users::list::all_v2)
        .serve_raw(Method::GET, "/_synapse/admin/v3/users", users::list::all_v3)
        .serve_raw(Method::GET, "/_synapse/admin/v1/username_available", users::list::availability)
        .serve_raw(Method::POST, "/_wade/admin/v1/registration/open", users::registration::open)
        .serve_raw(Method::GET, "/_synapse/admin/v2/users/{user_id}", users::list::one)
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/joined_rooms", users::list::joined_rooms)
        .serve_raw(Method::PUT, "/_synapse/admin/v2/users/{user_id}", users::change::put)
        .serve_raw(Method::POST, "/_synapse/admin/v1/reset_password/{user_id}", users::change::reset_password)
        .serve_raw(Method::PUT, "/_synapse/admin/v1/suspend/{user_id}", users::standing::suspend)
        .serve_raw(Method::POST, "/_synapse/admin/v1/deactivate/{user_id}", users::change::deactivate)
        .serve_raw(Method::GET, "/_synapse/admin/v2/users/{user_id}/devices", users::devices::list)
        .serve_raw(Method::POST, "/_synapse/admin/v2/users/{user_id}/delete_devices", users::devices::delete)
        .serve_raw(Method::DELETE, "/_synapse/admin/v2/users/{user_id}/devices/{device_id}", users::devices::delete)
        .serve_raw(Method::GET, "/_synapse/admin/v1/whois/{user_id}", users::devices::whois)
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/accountdata", users::records::account_data)
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/memberships", users::records::memberships)
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/pushers", users::records::pushers)
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/admin", users::standing::role)
        .serve_raw(Method::PUT, "/_synapse/admin/v1/users/{user_id}/admin", users::standing::set_role)
        .serve_raw(Method::GET, "/_synapse/admin/v1/users/{user_id}/override_ratelimit", users::standing::exemption)
        .serve_raw(Method::POST, "/_synapse/admin/v1/users/{user_id}/override_ratelimit", users::standing::set_exemption)
        .serve_raw(Method::DELETE, "/_synapse/admin/v1/users/{user_id}/override_ratelimit", users::standing::set_exemption)
        .serve_raw(Method::GET, "/_matrix/client/v1/admin/lock/{user_id}", users::standing::lock)
        .serve_raw(Method::PUT, "/_matrix/client/v1/admin/lock/{user_id}", users::standing::lock)
        .serve_raw(Method::GET, "/_matrix/client/v1/admin/suspend/{user_id}", users::standing::suspension)
        .serve_raw(Method::PUT, "/_matrix/client/v1/admin/suspend/{user_id}", users::standing::suspension)
        .serve_raw(Method::POST, "/_synapse/admin/v1/user/{user_id}/redact", redaction::start)
        .serve_raw(Method::GET, "/_synapse/admin/v1/user/redact_status/{id}", redaction::status)
        .serve_raw(Method::POST, "/_synapse/admin/v1/send_server_notice", notices::send)
        .serve_raw(Method::PUT, "/_synapse/admin/v1/send_server_notice/{txn_id}", notices::send)
}
