//! Every endpoint of the client API, by module.
//!
//! Only here do handlers meet [`Services`]. A handler names the parts that it uses and nothing else,
//! so no module depends on the others through it.

use std::sync::Arc;

use axum::extract::FromRef;
use http::Method;
use wade_http::{Routes, SLIDING_SYNC_PATH};

use crate::{
    account, account_data, amendments, appservices, devices, directory, discovery, encryption,
    filters, media, oauth, presence, profile, push, receipts, reports, rooms, services::Services,
    settings::Settings, sync, third_party, typing, voip,
};

type Api = Routes<Services>;

pub(crate) fn all(services: Services) -> Api {
    let modules = [
        account,
        account_data,
        appservices,
        delayed_events,
        devices,
        directory,
        discovery,
        email,
        encryption,
        filters,
        media,
        presence,
        profile,
        push,
        receipts,
        reports,
        rooms,
        sync,
        third_party,
        typing,
        voip,
    ];
    let has_oauth = Arc::<Settings>::from_ref(&services).has_oauth;
    let routes = modules.into_iter().fold(Routes::new(services), |routes, module| module(routes));
    if has_oauth { oauth(routes) } else { routes }
}

fn account(routes: Api) -> Api {
    routes
        .serve(account::login::login_types)
        .serve_raw(Method::POST, "/_matrix/client/r0/login", account::login::login)
        .serve_raw(Method::POST, "/_matrix/client/v3/login", account::login::login)
        .serve(account::login::refresh)
        .serve(account::login::logout)
        .serve(account::login::logout_all)
        .serve(account::login::whoami)
        .amending(amendments::auth, |routes| {
            routes
                .serve(account::manage::change_password)
                .serve(account::manage::deactivate)
                .serve_with_raw(account::register::register)
        })
        .serve(account::manage::openid)
        .serve(account::register::availability)
        .serve(account::register::check_token)
        .serve_raw(Method::GET, account::shared_secret::PATH, account::shared_secret::nonce)
        .serve_raw(Method::POST, account::shared_secret::PATH, account::shared_secret::register)
        .serve(account::sso::redirect)
        .serve(account::sso::redirect_to_provider)
        .serve(account::fallback::page)
        .serve_raw(Method::POST, account::fallback::OLD_PATH, account::fallback::take_token)
        .serve_raw(Method::POST, account::fallback::PATH, account::fallback::take_token)
        .serve_raw(Method::GET, account::sso::LOG_IN_PATH, account::sso::log_in)
        .serve_raw(Method::GET, account::sso::CONFIRM_PATH, account::sso::confirm)
        .serve_raw(Method::GET, account::sso::CALLBACK_PATH, account::sso::callback)
}

fn account_data(routes: Api) -> Api {
    routes
        .serve(account_data::get_global)
        .serve(account_data::set_global)
        .serve(account_data::get_in_room)
        .serve(account_data::set_in_room)
        .serve(account_data::tags::get)
        .serve_with_raw(account_data::tags::create)
        .serve(account_data::tags::delete)
}

fn appservices(routes: Api) -> Api {
    routes.serve(appservices::ping).serve(appservices::set_visibility)
}

#[rustfmt::skip]
fn delayed_events(routes: Api) -> Api {
    routes
        .serve_raw(Method::PUT, "/_matrix/client/v3/rooms/{room_id}/delayed_event/{event_type}/{txn_id}", rooms::delayed::schedule)
        .serve_raw(Method::PUT, "/_matrix/client/unstable/org.matrix.msc4140/rooms/{room_id}/delayed_event/{event_type}/{txn_id}", rooms::delayed::schedule)
        .serve_raw(Method::GET, "/_matrix/client/v1/delayed_events/{delay_id}", rooms::delayed::get)
        .serve_raw(Method::GET, "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{delay_id}", rooms::delayed::get)
        .serve_raw(Method::POST, "/_matrix/client/v1/delayed_events/{delay_id}/{action}", rooms::delayed::act)
        .serve_raw(Method::POST, "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{delay_id}/cancel", rooms::delayed::act_by_id)
        .serve_raw(Method::POST, "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{delay_id}/restart", rooms::delayed::act_by_id)
        .serve_raw(Method::POST, "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{delay_id}/send", rooms::delayed::act_by_id)
        .serve_raw(Method::POST, "/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{delay_id}", rooms::delayed::act)
        .serve_raw(Method::GET, "/_matrix/client/unstable/org.matrix.msc4140/delayed_events", rooms::delayed::list)
}

fn devices(routes: Api) -> Api {
    routes
        .serve(devices::get_all)
        .serve(devices::get_one)
        .serve(devices::update)
        .amending(amendments::auth, |routes| {
            routes.serve(devices::delete_one).serve(devices::delete_many)
        })
        .serve(devices::whois)
}

fn directory(routes: Api) -> Api {
    routes
        .serve(directory::published::list)
        .serve(directory::published::search)
        .serve(directory::published::get_visibility)
        .amending(amendments::visibility, |routes| {
            routes.serve(directory::published::set_visibility)
        })
        .serve(directory::spaces::hierarchy)
        .serve(directory::users::search)
        .serve(directory::summary::summary)
        .serve_raw(
            Method::GET,
            directory::summary::UNSTABLE_PATH,
            directory::summary::unstable_summary,
        )
}

fn discovery(routes: Api) -> Api {
    routes
        .serve(discovery::well_known)
        .serve(discovery::support)
        .serve(discovery::versions)
        .serve(discovery::capabilities)
}

fn email(routes: Api) -> Api {
    use account::{FORGOTTEN_PASSWORD_PATH, email, email_pages};
    routes
        .serve(email::list)
        .amending(amendments::auth, |routes| routes.serve(email::add))
        .serve(email::delete)
        .serve_raw(
            Method::POST,
            "/_matrix/client/r0/account/3pid/{medium}/requestToken",
            email::request_token,
        )
        .serve_raw(
            Method::POST,
            "/_matrix/client/v3/account/3pid/{medium}/requestToken",
            email::request_token,
        )
        .serve_raw(
            Method::POST,
            "/_matrix/client/r0/account/password/{medium}/requestToken",
            email::request_token,
        )
        .serve_raw(
            Method::POST,
            "/_matrix/client/v3/account/password/{medium}/requestToken",
            email::request_token,
        )
        .serve_raw(
            Method::POST,
            "/_matrix/client/r0/register/{medium}/requestToken",
            email::request_token,
        )
        .serve_raw(
            Method::POST,
            "/_matrix/client/v3/register/{medium}/requestToken",
            email::request_token,
        )
        .serve_raw(Method::GET, email_pages::CONFIRM_PATH, email_pages::confirm)
        .serve_raw(Method::POST, email_pages::CONFIRM_PATH, email_pages::confirm)
        .serve_raw(Method::GET, FORGOTTEN_PASSWORD_PATH, email_pages::forgotten)
        .serve_raw(Method::POST, FORGOTTEN_PASSWORD_PATH, email_pages::forgotten)
}

fn encryption(routes: Api) -> Api {
    routes
        .serve(encryption::backups::create)
        .serve(encryption::backups::latest)
        .serve(encryption::backups::info)
        .serve(encryption::backups::update)
        .serve(encryption::backups::delete)
        .serve(encryption::backups::add_all)
        .serve(encryption::backups::add_room)
        .serve(encryption::backups::add_one)
        .serve(encryption::backups::get_all)
        .serve(encryption::backups::get_room)
        .serve(encryption::backups::get_one)
        .serve(encryption::backups::delete_all)
        .serve(encryption::backups::delete_room)
        .serve(encryption::backups::delete_one)
        .amending(amendments::auth, |routes| routes.serve(encryption::cross_signing::upload_keys))
        .serve(encryption::cross_signing::upload_signatures)
        .amending(amendments::without_nulls, |routes| routes.serve(encryption::keys::upload))
        .serve(encryption::keys::query)
        .serve(encryption::keys::claim)
        .serve(encryption::keys::changes)
        .serve_raw(Method::PUT, encryption::to_device::PATH, encryption::to_device::send)
        .serve_raw(Method::PUT, encryption::to_device::OLD_PATH, encryption::to_device::send)
}

fn filters(routes: Api) -> Api {
    routes.serve(filters::create).serve(filters::get)
}

fn media(routes: Api) -> Api {
    routes
        .serve_with_unread_body(media::upload)
        .serve(media::reserve)
        .serve_with_unread_body(media::upload_reserved)
        .serve(media::config)
        .serve_with_raw(media::download)
        .serve_with_raw(media::download_as)
        .serve(media::thumbnail)
        .serve(media::previews::get)
        .serve(media::previews::get_deprecated)
        .serve(media::deprecated::config)
        .serve_with_raw(media::deprecated::download)
        .serve_with_raw(media::deprecated::download_as)
        .serve(media::deprecated::thumbnail)
}

fn oauth(routes: Api) -> Api {
    use oauth::{account_page, code_grant, device_grant, metadata, rendezvous, tokens};
    routes
        .serve_raw(Method::GET, metadata::PATHS[0], metadata::get)
        .serve_raw(Method::GET, metadata::PATHS[1], metadata::get)
        .serve_raw(Method::POST, oauth::REGISTER_PATH, oauth::register)
        .serve_raw(Method::GET, oauth::AUTHORIZE_PATH, code_grant::authorize)
        .serve_raw(Method::POST, oauth::AUTHORIZE_PATH, code_grant::authorize)
        .serve_raw(Method::POST, oauth::DEVICE_PATH, device_grant::begin)
        .serve_raw(Method::GET, oauth::LINK_PATH, device_grant::link)
        .serve_raw(Method::POST, oauth::LINK_PATH, device_grant::link)
        .serve_raw(Method::POST, oauth::TOKEN_PATH, tokens::issue)
        .serve_raw(Method::POST, oauth::REVOKE_PATH, tokens::revoke)
        .serve_raw(Method::GET, oauth::ACCOUNT_PATH, account_page::page)
        .serve_raw(Method::POST, oauth::ACCOUNT_PATH, account_page::page)
        .serve_raw(Method::POST, rendezvous::PATH, rendezvous::create)
        .serve_raw(Method::GET, rendezvous::MAILBOX_PATH, rendezvous::read_or_replace)
        .serve_raw(Method::PUT, rendezvous::MAILBOX_PATH, rendezvous::read_or_replace)
        .serve_raw(Method::DELETE, rendezvous::MAILBOX_PATH, rendezvous::delete)
}

fn presence(routes: Api) -> Api {
    routes.serve(presence::get).serve(presence::set)
}

#[rustfmt::skip]
fn profile(routes: Api) -> Api {
    routes
        .serve(profile::get_profile)
        .serve(profile::get_displayname)
        .serve(profile::get_avatar_url)
        .serve(profile::set_displayname)
        .serve(profile::set_avatar_url)
        .serve_raw(Method::GET, "/_matrix/client/v3/profile/{user_id}/{field}", profile::get_field)
        .serve_raw(Method::PUT, "/_matrix/client/v3/profile/{user_id}/{field}", profile::set_field)
        .serve_raw(Method::DELETE, "/_matrix/client/v3/profile/{user_id}/{field}", profile::delete_field)
        .serve_raw(Method::DELETE, "/_matrix/client/v3/profile/{user_id}/displayname", profile::delete_field)
        .serve_raw(Method::DELETE, "/_matrix/client/v3/profile/{user_id}/avatar_url", profile::delete_field)
}

fn push(routes: Api) -> Api {
    routes
        .serve(push::rules::get_all)
        .serve(push::rules::get_global)
        .serve(push::rules::get)
        .serve(push::rules::get_actions)
        .serve(push::rules::get_enabled)
        .serve(push::rules::set)
        .serve(push::rules::set_actions)
        .serve(push::rules::set_enabled)
        .serve(push::rules::delete)
        .serve(push::pushers::list)
        .serve(push::pushers::set)
        .serve(push::notifications::list)
}

fn receipts(routes: Api) -> Api {
    routes.serve(receipts::create).serve(receipts::read_markers)
}

fn reports(routes: Api) -> Api {
    routes.serve(reports::event).serve(reports::room).serve(reports::user)
}

fn rooms(routes: Api) -> Api {
    routes
        .serve(rooms::aliases::get)
        .serve(rooms::aliases::create)
        .serve(rooms::aliases::delete)
        .serve(rooms::aliases::list)
        .serve(rooms::context::context)
        .serve(rooms::create::create)
        .serve(rooms::dates::nearest_event)
        .serve(rooms::history::event)
        .serve_raw(
            Method::GET,
            "/_matrix/client/r0/rooms/{room_id}/messages",
            rooms::history::messages,
        )
        .serve_raw(
            Method::GET,
            "/_matrix/client/v3/rooms/{room_id}/messages",
            rooms::history::messages,
        )
        .promptly(|routes| {
            routes.serve_with_raw(rooms::members::join).serve_with_raw(rooms::members::join_by_id)
        })
        .serve(rooms::members::knock)
        .serve(rooms::members::leave)
        .serve(rooms::members::forget)
        .serve(rooms::members::joined_rooms)
        .serve(rooms::members::invite)
        .serve(rooms::members::kick)
        .serve(rooms::members::ban)
        .serve(rooms::members::unban)
        .serve_raw(Method::GET, "/_matrix/client/v1/mutual_rooms", rooms::mutual::mutual_rooms)
        .serve(rooms::preview::initial_sync)
        .serve(rooms::preview::events)
        .serve(rooms::relations::all)
        .serve(rooms::relations::by_rel_type)
        .serve_with_raw(rooms::relations::by_both_types)
        .serve(rooms::relations::threads)
        .serve(rooms::search::search)
        .serve_with_raw(rooms::delayed::send_or_schedule_message)
        .serve(rooms::send::redact)
        .serve_with_raw(rooms::delayed::send_or_schedule_state)
        .serve(rooms::state::get_one)
        .serve(rooms::state::get_all)
        .serve_with_raw(rooms::state::members)
        .serve(rooms::state::joined_members)
        .serve(rooms::upgrade::upgrade)
}

fn sync(routes: Api) -> Api {
    routes.serve_with_raw(sync::sync).serve_raw(
        Method::POST,
        SLIDING_SYNC_PATH,
        sync::sliding::sync,
    )
}

fn third_party(routes: Api) -> Api {
    routes
        .serve(third_party::get_protocols)
        .serve(third_party::get_protocol)
        .serve_with_raw(third_party::users)
        .serve_with_raw(third_party::locations)
        .serve(third_party::users_by_id)
        .serve(third_party::locations_by_alias)
}

fn typing(routes: Api) -> Api {
    routes.amending(amendments::typing, |routes| routes.serve(typing::set))
}

fn voip(routes: Api) -> Api {
    routes
        .serve(voip::turn_server)
        .serve_raw(Method::GET, voip::TRANSPORTS_PATH, voip::transports)
        .serve_raw(Method::GET, voip::UNSTABLE_TRANSPORTS_PATH, voip::transports)
}
