//! The first pass over a large answer, which believes nothing: it only plans the second.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    io::Read,
};

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, ServerName};
use serde::{
    Deserialize, Serialize,
    de::{Error as _, IgnoredAny},
};
use serde_json::value::RawValue;
use wade_keys::KeyNeed;

use super::Scanner;

/// Each is asked for its keys, so a list of invented ones must have an end.
const MAX_KEYS: usize = 50_000;
const MAX_KEY_ID_BYTES: usize = 255;
const MAX_SERVERS: usize = MAX_KEYS;
/// More than the largest answer has room for, unless they are no events.
pub const MAX_EVENTS: usize = 2_000_000;

#[derive(Default)]
pub struct Index {
    /// Auth events come first. An event that is listed twice, byte for byte, is here once.
    pub(super) places: Vec<Place>,
    /// The latest moment for which each server's each key is needed.
    keys: HashMap<OwnedServerName, HashMap<Box<str>, Timestamp>>,
    key_count: usize,
    /// The users whose memberships may be cited by something else than their own next one.
    cited: HashSet<Fingerprint>,
    fingerprints: RandomState,

    /// The servers that the answer lists, and those that have a joined member in its state.
    pub servers: BTreeSet<OwnedServerName>,
    pub members_omitted: bool,
    /// Whether a Wade resident has left out all other state too, except the room's settings.
    pub has_only_settings: bool,
    /// A restricted join, with the resident's signature.
    pub event: Option<Box<RawValue>>,
}

/// Of a name. Two that collide only spoil the order a little.
type Fingerprint = u32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// The events of cited users come first. The rest cite none but those and their sender's own,
    /// so they can go server by server, which lets each key be prepared once for all its events.
    /// Within a server they go user by user, so that each follows the one that it cites.
    server_and_sender: Option<(Fingerprint, Fingerprint)>,
    depth: u64,
    fingerprint: u64,
    pub(super) listing: Listing,
    pub(super) offset: u64,
    pub(super) length: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Listing {
    State,
    AuthChain,
}

/// As much of an event as the plan needs.
#[derive(Deserialize)]
struct Outline<'a> {
    depth: u64,
    origin_server_ts: Timestamp,
    #[serde(borrow)]
    sender: Text<'a>,
    state_key: Option<Text<'a>>,
    #[serde(rename = "type")]
    kind: Text<'a>,
    content: &'a RawValue,
    signatures: BTreeMap<Text<'a>, BTreeMap<Text<'a>, IgnoredAny>>,
}

/// Borrowed, unless it has escapes.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Default, Deserialize)]
struct MemberContent<'a> {
    #[serde(borrow)]
    membership: Text<'a>,
    join_authorised_via_users_server: Option<Text<'a>>,
}

impl<'a> Text<'a> {
    fn server(&self) -> Option<&ServerName> {
        self.0.split_once(':')?.1.try_into().ok()
    }
}

impl Index {
    pub(crate) fn of(answer: impl Read) -> serde_json::Result<Self> {
        let (mut index, mut json) = (Self::default(), Scanner::new(answer));
        json.object(|json, name| index.add_member(json, name))?;
        json.end()?;
        Ok(index.sorted())
    }

    /// Of the whole events in a `stretch` of an answer, which may break off anywhere. Its `offset` is 0, or
    /// that of an event. Which list they are in is not known.
    pub(super) fn of_stretch(stretch: impl Read, offset: u64) -> Self {
        let opening = if offset == 0 { "" } else { r#"{"auth_chain":["# };
        let (mut index, mut json) =
            (Self::default(), Scanner::new(opening.as_bytes().chain(stretch)));
        json.object(|json, name| index.add_member(json, name)).ok();
        for place in &mut index.places {
            place.offset = place.offset + offset - opening.len() as u64;
        }
        index.sorted()
    }

    fn sorted(mut self) -> Self {
        for place in &mut self.places {
            place.server_and_sender.take_if(|(_, sender)| self.cited.contains(sender));
        }
        self.places.sort_unstable();
        self.places.dedup_by_key(|place| (place.depth, place.fingerprint));
        self.places.shrink_to_fit();
        self
    }

    /// Forgets the events at `offsets`.
    pub(super) fn leave_out(&mut self, mut offsets: Vec<u64>) {
        offsets.sort_unstable();
        self.places.retain(|place| offsets.binary_search(&place.offset).is_err());
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// How many different keys have signed its events.
    pub fn key_count(&self) -> usize {
        self.key_count
    }

    pub(crate) fn keys(&self) -> Vec<KeyNeed> {
        let keys =
            self.keys.iter().flat_map(|(server, ids)| ids.iter().map(move |id| (server, id)));
        keys.map(|(server, (id, &at))| KeyNeed::new(server, [&**id], at)).collect()
    }

    fn add_member(&mut self, json: &mut Scanner<impl Read>, name: &str) -> serde_json::Result<()> {
        match name {
            "state" | "pdus" => json.array(|json| self.add(json, Listing::State))?,
            "auth_chain" => json.array(|json| self.add(json, Listing::AuthChain))?,
            "event" => self.event = json.value()?,
            "org.riverbendcommons.only_settings" => self.has_only_settings = json.value()?,
            "members_omitted" => self.members_omitted = json.value::<Option<bool>>()? == Some(true),
            "servers_in_room" => {
                let names = json.value::<Option<Vec<String>>>()?.into_iter().flatten();
                let names = names.take(MAX_SERVERS.saturating_sub(self.servers.len()));
                self.servers.extend(names.filter_map(|name| name.try_into().ok()));
            }
            _ => drop(json.value::<IgnoredAny>()?),
        }
        Ok(())
    }

    fn add(&mut self, json: &mut Scanner<impl Read>, listing: Listing) -> serde_json::Result<()> {
        let (offset, event) = (json.offset()?, json.value::<&RawValue>()?.get());
        if !event.starts_with('{') {
            return Ok(());
        } else if self.places.len() == MAX_EVENTS {
            return Err(serde_json::Error::custom("it has too many events"));
        }
        // Whether it is malformed is for the second pass to say, by the one rule for that.
        let outline = serde_json::from_str::<Outline>(event).ok();
        let sender = outline.as_ref().map(|outline| &outline.sender);
        let server = sender.and_then(Text::server);
        let server = server.map_or(Fingerprint::MAX, |server| self.fingerprint(server.as_str()));
        let sender = self.fingerprint(sender.map_or("", |sender| &sender.0));
        self.places.push(Place {
            server_and_sender: Some((server, sender)),
            depth: outline.as_ref().map_or(u64::MAX, |outline| outline.depth),
            fingerprint: self.fingerprints.hash_one(event),
            listing,
            offset,
            length: event.len() as u32,
        });
        outline.inspect(|outline| self.add_people(outline, listing));
        Ok(())
    }

    fn add_people(&mut self, event: &Outline, listing: Listing) {
        let member = (event.kind.0 == "m.room.member").then(|| {
            serde_json::from_str::<MemberContent>(event.content.get()).unwrap_or_default()
        });
        let authoriser = member.as_ref().and_then(|m| m.join_authorised_via_users_server.as_ref());
        if member.is_none() || event.state_key.as_ref() != Some(&event.sender) {
            let users = event.state_key.iter().chain([&event.sender]);
            self.cited.extend(Vec::from_iter(users.map(|user| self.fingerprint(&user.0))));
        }
        self.cited.extend(authoriser.map(|user| self.fingerprint(&user.0)));

        let has_room = self.key_count < MAX_KEYS && self.servers.len() < MAX_SERVERS;
        let Some(server) = event.sender.server().filter(|_| has_room) else { return };
        let is_joined = member.as_ref().is_some_and(|member| member.membership.0 == "join");
        if is_joined && listing == Listing::State && !self.servers.contains(server) {
            self.servers.insert(server.to_owned());
        }
        for signer in authoriser.and_then(Text::server).into_iter().chain([server]) {
            let ids = event.signatures.get(&Text(signer.as_str().into()));
            for Text(id) in ids.into_iter().flat_map(BTreeMap::keys) {
                self.add_key(signer, id, event.origin_server_ts);
            }
        }
    }

    fn add_key(&mut self, server: &ServerName, id: &str, at: Timestamp) {
        match self.keys.get_mut(server).and_then(|ids| ids.get_mut(id)) {
            Some(latest) => *latest = at.max(*latest),
            None if self.key_count == MAX_KEYS || id.len() > MAX_KEY_ID_BYTES => {}
            None => {
                self.keys.entry(server.to_owned()).or_default().insert(id.into(), at);
                self.key_count += 1;
            }
        }
    }

    fn fingerprint(&self, name: &str) -> Fingerprint {
        self.fingerprints.hash_one(name) as Fingerprint
    }
}

#[cfg(test)]
mod tests;
