//! What the operator has chosen about clients.

use std::time::Duration;

use ruma::OwnedServerName;
use tokio::sync::watch;
use wade_blocklist::Blocklist;
use wade_ephemeral::PresenceMode;
use wade_graph::RoomVersion;
use wade_http::{MatrixError, Result};
use wade_limits::RateLimits;
use wade_net::WebClient;

#[derive(Clone, Debug)]
pub struct Settings {
    pub server_name: OwnedServerName,
    /// The servers with which the operator federates.
    pub servers: Blocklist,
    /// Whether the room directory may be read without logging in.
    pub has_public_directory: bool,
    /// Whether the user directory has our own users who share no room with the searcher.
    pub finds_all_local_users: bool,
    /// Whom to tell of abuse or of a fault.
    pub support: Support,
    /// The fewest characters that a new password may have.
    pub min_password_length: usize,
    /// Those that each new user joins.
    pub first_rooms: Vec<ruma::OwnedRoomAliasId>,
    /// Where clients reach this API, if they are to learn that from `/.well-known/matrix/client`.
    pub public_url: Option<String>,
    /// For clients that ask for a refresh token.
    pub access_token_lifetime: Duration,
    pub turn: Option<Turn>,
    /// The service that lets users into LiveKit, which carries Element Call's calls.
    pub livekit_service_url: Option<String>,
    pub passwords: PasswordLogin,
    /// Whether the OAuth 2.0 API is served, which gives Element X single sign-on and login by QR code.
    /// It is off unless users need those, since it moves every login from the client's own pages to
    /// ours (journal/oauth.md).
    pub has_oauth: bool,
    pub single_sign_on: Option<wade_sso::Settings>,
    /// The operator can change it while the server runs.
    pub registration: watch::Receiver<Registration>,
    /// `None` if no email is sent.
    pub mailer: Option<wade_email::Mailer>,
    /// Whoever knows this may create accounts, whatever `registration` says.
    pub shared_secret: Option<String>,
    /// See [`wade_accounts::Accounts::new`].
    pub password_pepper: String,
    pub default_room_version: RoomVersion,
    /// Whether users who have not said otherwise are joined to the room that replaces one of theirs,
    /// so that an upgrade keeps its members. It is off because a join shows the user to a new set of
    /// servers. Turn it on where all users expect that, as in one team (journal/moving-day.md).
    pub follows_upgrades: bool,
    /// How long a request that needs full state waits for it before it is refused.
    pub partial_state_wait: Duration,
    /// A browser may be refused a list of more members than this.
    pub max_members_for_browsers: u32,
    pub presence: PresenceMode,
    pub rate_limits: RateLimits,
}

impl Settings {
    pub(crate) fn registration(&self) -> Registration {
        self.registration.borrow().clone()
    }

    /// Where a browser finds `path`.
    pub(crate) fn url_of(&self, path: &str) -> String {
        format!("{}{path}", self.public_url.as_deref().unwrap_or_default().trim_end_matches('/'))
    }
}

/// The ways out to the web. Each may reach the private addresses that the operator has listed for it.
pub struct WebClients {
    pub push_gateways: WebClient,
    /// `None` if links are not previewed.
    pub previews: Option<WebClient>,
    pub identity_providers: WebClient,
}

/// Whether a password is good for anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PasswordLogin {
    On,
    Off,
}

impl PasswordLogin {
    pub(crate) fn require(self) -> Result<()> {
        match self {
            Self::On => Ok(()),
            Self::Off => Err(MatrixError::forbidden("This server does not use passwords")),
        }
    }
}

/// Who may create an account.
#[derive(Clone, Debug)]
pub enum Registration {
    Closed,
    Token {
        /// Whoever knows this one may.
        for_users: String,
        /// This one works once, and makes an admin.
        for_admin: String,
    },
    Open,
}

/// A TURN server that relays our users' calls.
#[derive(Clone, Debug)]
pub struct Turn {
    pub uris: Vec<String>,
    pub shared_secret: String,
}

/// What `/.well-known/matrix/support` says.
#[derive(Clone, Debug, Default)]
pub struct Support {
    pub email: Option<String>,
    pub matrix_id: Option<ruma::OwnedUserId>,
    pub page: Option<String>,
}
