//! What peers may ask of us: the table of routes, and a module for each group of handlers.
//!
//! A room is read only through the [`gate`], which applies its ACL and knows who is entitled.
//! During partial state we give single events and auth chains, which peers need in order to accept
//! what our users send, and refuse whatever would pass our state off as complete.

pub(crate) mod about;
mod auth_events;
mod chunk;
mod dates;
mod delegation;
mod directory;
mod encryption;
mod entry_rates;
mod events;
mod feed;
mod former_resident;
mod gossip;
mod heads;
mod history_end;
mod invite;
mod key_hints;
mod keys;
mod large_answer;
mod large_transaction;
mod media;
mod member;
mod membership;
mod offer;
mod openid;
mod pace;
pub(crate) mod peer;
mod present;
mod primers;
mod query;
mod read_limiter;
mod referral;
mod send;
mod servers;
mod state;
mod welcome;

use wade_accounts::OpenIdTokens;
use wade_appservices::Appservices;
use wade_delivery::{
    blank_copies::BlankCopies,
    gossip::Gossip,
    inbound::Inbox,
    outbound::{DelegateService, Delivery},
    repair::Repair,
};
use wade_directory::Directory;
use wade_edus::EduHandlers;
use wade_encryption::{IdentityKeys, OneTimeKeys};
use wade_index::Indexer;
use wade_keys::{KeyRing, verify::Verifier};
use wade_media::Media;
use wade_protocol::ExtensionMode;
use wade_resync::{
    cross_check::{CrossChecks, digests::Digests},
    snapshot::Snapshots,
};

use self::{about::Delegation, membership::Resident, peer::RequestChecker};
pub(crate) use self::{
    entry_rates::EntryRates, key_hints::KeyHintCache, large_answer::Streams,
    large_transaction::LargeTransactions, pace::count_answer, primers::Primers,
    read_limiter::ReadLimiter,
};
use crate::gate;

use std::sync::Arc;

use axum::{extract::FromRef, http::Method};
use wade_graph::Identity;
use wade_http::Routes;
use wade_limits::sizes;
use wade_resync::peer_client::PeerClients;
use wade_rooms::Rooms;
use wade_store::Store;

const SEND_JOIN_V1: &str = "/_matrix/federation/v1/send_join/{room_id}/{event_id}";
const SEND_LEAVE_V1: &str = "/_matrix/federation/v1/send_leave/{room_id}/{event_id}";

wade_http::services! {
    #[derive(Clone)]
    pub(crate) struct Api {
        pub(crate) appservices: Appservices,
        pub(crate) blank_copies: BlankCopies,
        pub(crate) directory: Directory,
        pub(crate) edu_handlers: EduHandlers,
        pub(crate) identity_keys: IdentityKeys,
        pub(crate) indexer: Indexer,
        pub(crate) large_transactions: LargeTransactions,
        pub(crate) media: Media,
        pub(crate) one_time_keys: OneTimeKeys,
        pub(crate) openid_tokens: OpenIdTokens,
        pub(crate) peer_clients: PeerClients,
        pub(crate) primers: Primers,
        pub(crate) request_checker: RequestChecker,
        pub(crate) entry_rates: EntryRates,
        pub(crate) snapshots: Snapshots,
        pub(crate) delegation: Delegation,
        pub(crate) delivery: Delivery,
        pub(crate) delegate_service: DelegateService,
        pub(crate) extension_mode: ExtensionMode,
        pub(crate) digests: Digests,
        pub(crate) cross_checks: CrossChecks,
        pub(crate) read_limiter: ReadLimiter,
        pub(crate) identity: Arc<Identity>,
        pub(crate) inbox: Inbox,
        pub(crate) keys: KeyRing,
        pub(crate) verifier: Verifier,
        pub(crate) key_hint_cache: KeyHintCache,
        pub(crate) gossip: Gossip,
        pub(crate) repair: Repair,
        pub(crate) rooms: Rooms,
        pub(crate) servers: wade_blocklist::Blocklist,
        pub(crate) store: Store,
        pub(crate) streams: Streams,
    }
}

impl FromRef<Api> for Resident {
    fn from_ref(api: &Api) -> Self {
        let (identity, keys, rooms) = FromRef::from_ref(api);
        Self {
            identity,
            keys,
            verifier: api.verifier.clone(),
            rooms,
            cross_checks: api.cross_checks.clone(),
        }
    }
}

impl Api {
    pub(crate) fn routes(self) -> Routes<Self> {
        let extension_mode = self.extension_mode;
        let routes = Routes::new(self)
            .with_body_limit(sizes::TRANSACTION, |routes| {
                routes.with_overflow(
                    |api, connection, head, body| {
                        Box::pin(large_transaction::send(api, connection, head, body))
                    },
                    |routes| routes.serve(send::send),
                )
            })
            .with_body_limit(sizes::KEY_QUERY, |routes| routes.serve(keys::query_many))
            .with_body_limit(sizes::EVENT_REQUEST, |routes| {
                routes
                    .serve(invite::invite)
                    .promptly(|routes| routes.serve_with_raw(membership::send_join))
                    .serve_raw(Method::PUT, SEND_JOIN_V1, membership::send_join_v1)
                    .serve(membership::send_leave)
                    .serve_raw(Method::PUT, SEND_LEAVE_V1, membership::send_leave_v1)
                    .serve(membership::send_knock)
            })
            .serve(about::version)
            .serve(about::well_known)
            .serve(keys::own_keys)
            .serve(keys::query_one)
            .serve(dates::nearest_event)
            .serve(directory::hierarchy)
            .serve(directory::list)
            .serve(directory::search)
            .serve(encryption::devices)
            .serve(media::download)
            .serve(media::thumbnail)
            .serve_raw(Method::GET, media::OLD_DOWNLOAD, media::old_download)
            .serve(openid::user_info)
            .with_body_limit(sizes::KEY_QUERY, |routes| {
                routes.serve(encryption::claim).serve(encryption::query)
            })
            .serve(events::event)
            .serve(events::missing_events)
            .serve(events::backfill)
            .promptly(|routes| routes.serve(membership::make_join))
            .serve(membership::make_leave)
            .serve(membership::make_knock)
            .serve(query::directory)
            .serve(query::profile)
            .serve(state::state)
            .serve(state::state_ids)
            .serve(state::event_auth);
        match extension_mode {
            ExtensionMode::Extended => routes
                .with_body_limit(sizes::DELEGATIONS, |routes| {
                    routes.promptly(|routes| routes.serve(delegation::carry))
                })
                .serve(heads::heads)
                .serve(heads::head_digests)
                .serve(heads::missed)
                .serve(present::present)
                .serve(state::states)
                .serve(chunk::chunk)
                .serve(feed::feed)
                .promptly(|routes| routes.serve(primers::primer))
                .serve(servers::servers)
                .serve(member::member)
                .serve(auth_events::auth_events)
                .serve(gossip::stream),
            ExtensionMode::Plain => routes,
        }
    }
}
