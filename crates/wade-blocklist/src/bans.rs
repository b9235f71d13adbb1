//! The rules of ban lists (Client-Server API, "Moderation policy lists").

use std::{borrow::Cow, fmt};

use ruma::ServerName;
use serde::Deserialize;
use wade_graph::Pdu;
use wildmatch::WildMatch;

use crate::globs::Globs;

/// No ID is longer.
const MAX_GLOB_BYTES: usize = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    User,
    Room,
    Server,
}

#[derive(Clone, Debug)]
pub struct Rule {
    pub subject: Subject,
    pub glob: String,
}

impl Rule {
    /// The ban in a list's state event, under today's names or those that older lists still have.
    pub fn in_event(event: &Pdu) -> Option<Self> {
        #[derive(Deserialize)]
        struct Content {
            entity: String,
            recommendation: String,
        }
        let prefixes = ["m.policy.rule.", "m.room.rule.", "org.matrix.mjolnir.rule."];
        let subject = match prefixes.iter().find_map(|it| event.type_name().strip_prefix(it))? {
            "user" => Subject::User,
            "room" => Subject::Room,
            "server" => Subject::Server,
            _ => return None,
        };
        let Content { entity, recommendation } = event.content_as()?;
        let bans = ["m.ban", "org.matrix.mjolnir.ban", "org.matrix.msc4204.takedown"];
        let glob = if subject == Subject::Server { entity.to_ascii_lowercase() } else { entity };
        (bans.contains(&&*recommendation) && glob.len() <= MAX_GLOB_BYTES)
            .then_some(Self { subject, glob })
    }

    /// As in a server ACL, such a rule could never match.
    pub fn names_a_port(&self) -> bool {
        self.subject == Subject::Server
            && ServerName::parse(self.glob.replace(['*', '?'], "0"))
                .is_ok_and(|it| it.port().is_some())
    }

    /// Whether it covers the user or room with that ID, or the server on that host.
    pub fn covers(&self, name: &str) -> bool {
        let name = if self.subject == Subject::Server { lowercase(name) } else { name.into() };
        WildMatch::new(&self.glob).matches(&name)
    }
}

/// The rules of all lists together.
#[derive(Debug, Default)]
pub struct Bans {
    pub(crate) users: Globs,
    pub(crate) rooms: Globs,
    pub(crate) servers: Globs,
}

impl Bans {
    /// Says whether there was room for it.
    pub fn add(&mut self, Rule { subject, glob }: &Rule) -> bool {
        match subject {
            Subject::User => self.users.add(glob),
            Subject::Room => self.rooms.add(glob),
            Subject::Server => self.servers.add(glob),
        }
    }

    /// As in a server ACL, a port, capitals and a final dot make no other server.
    pub(crate) fn cover_server(&self, server: &ServerName) -> bool {
        self.servers.cover(&lowercase(server.host().trim_end_matches('.')))
    }
}

impl fmt::Display for Bans {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [users, rooms, servers] = [&self.users, &self.rooms, &self.servers].map(Globs::count);
        write!(f, "{users} for users, {rooms} for rooms and {servers} for servers")
    }
}

fn lowercase(host: &str) -> Cow<'_, str> {
    match host.bytes().any(|it| it.is_ascii_uppercase()) {
        true => host.to_ascii_lowercase().into(),
        false => host.into(),
    }
}

#[cfg(test)]
mod tests {
    use ruma::server_name;

    use super::*;
    use crate::Blocklist;

    #[test]
    fn a_banned_server_stays_out_under_any_spelling_until_the_ban_is_lifted() {
        let (list, mut bans) = (Blocklist::default(), Bans::default());
        bans.add(&Rule { subject: Subject::Server, glob: "spam.test".into() });
        list.set_bans(bans);
        for name in ["spam.test", "SPAM.test", "spam.test:8448", "spam.test."] {
            assert!(!list.allows(name.try_into().unwrap()), "{name}");
        }
        assert!(list.allows(server_name!("no-spam.test")));
        list.set_bans(Bans::default());
        assert!(list.allows(server_name!("spam.test")));
    }
}
