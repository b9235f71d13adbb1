//! What handlers work with. Each names the parts it uses, alone or in a tuple, and sees no others.

use std::sync::Arc;

use wade_accounts::{Accounts, RegistrationTokens, Sessions};
use wade_client::{Closing, Memberships, Notices, Profiles};
use wade_federation::Remote;
use wade_media::Media;
use wade_rooms::Rooms;
use wade_store::Store;

use crate::{admin::Operator, redaction::Redactions, status::Monitor};

wade_http::services! {
    /// The parts of the server that admins reach. They must be the ones that serve clients and
    /// peers, since some of them keep things in memory.
    pub struct Services {
        pub accounts: Accounts,
        pub closing: Closing,
        pub media: Media,
        pub memberships: Memberships,
        pub monitor: Arc<Monitor>,
        pub notices: Notices,
        pub operator: Operator,
        pub profiles: Profiles,
        pub redactions: Redactions,
        pub registration_tokens: RegistrationTokens,
        pub remote: Remote,
        pub rooms: Rooms,
        pub sessions: Sessions,
        pub store: Store,
    }
}
