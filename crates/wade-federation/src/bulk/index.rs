//! The first pass over a large answer, which believes nothing: it only plans the second.

use std::{
    cell::Cell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    hash::{BuildHasher, RandomState},
    io::{self, BufReader, Read},
};

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, OwnedUserId};
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::Need;

/// No single value is held in memory beyond this size. The largest honest one lists the servers.
const MAX_VALUE_BYTES: u64 = 4 << 20;

/// Each is asked for its keys, so a list of invented ones must have an end.
const MAX_KEYS: usize = 50_000;

const POWER_EVENTS: [&str; 3] = ["m.room.create", "m.room.power_levels", "m.room.join_rules"];

#[derive(Default)]
pub(crate) struct Index {
    /// By depth. An event that is listed twice, byte for byte, is here once.
    pub(super) places: Vec<Place>,
    /// The latest moment for which each key is needed.
    keys: HashMap<(OwnedServerName, String), Timestamp>,
    /// Each server that has sent one of the [`POWER_EVENTS`], with the depth at which it last did.
    officers: HashMap<OwnedServerName, u64>,
    fingerprints: RandomState,

    /// The servers that the answer lists, and those that have a joined member in its state.
    pub(crate) servers: BTreeSet<OwnedServerName>,
    pub(crate) members_omitted: bool,
    /// A restricted join, with the resident's signature.
    pub(crate) event: Option<Box<RawValue>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    depth: u64,
    fingerprint: u64,
    pub(super) listing: Listing,
    pub(super) offset: u64,
    pub(super) length: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Listing {
    State,
    AuthChain,
}

/// As much of an event as the plan needs.
#[derive(Deserialize)]
struct Outline<'a> {
    depth: u64,
    origin_server_ts: Timestamp,
    sender: OwnedUserId,
    #[serde(rename = "type")]
    kind: String,
    #[serde(borrow)]
    content: &'a RawValue,
    signatures: BTreeMap<String, BTreeMap<String, IgnoredAny>>,
}

#[derive(Default, Deserialize)]
struct MemberContent {
    membership: String,
    join_authorised_via_users_server: Option<OwnedUserId>,
}

impl Index {
    pub(super) fn of(answer: impl Read) -> serde_json::Result<Self> {
        let (mut index, meter) = (Self::default(), Meter::default());
        let reader = Metered { inner: BufReader::with_capacity(256 << 10, answer), meter: &meter };
        let mut json = serde_json::Deserializer::from_reader(reader);
        json.deserialize_map(Answer { index: &mut index, meter: &meter })?;
        json.end()?;
        index.places.sort_unstable();
        index.places.dedup_by_key(|place| (place.depth, place.fingerprint));
        Ok(index)
    }

    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    pub(super) fn keys(&self) -> Vec<Need> {
        self.keys.iter().map(|((server, id), &at)| Need::new(server, [id.as_str()], at)).collect()
    }

    /// The servers that the answer shows to have had power in the room, the most recent first.
    pub(crate) fn moderators(&self) -> Vec<OwnedServerName> {
        let mut servers = Vec::from_iter(&self.officers);
        servers.sort_by_key(|&(server, &depth)| (Reverse(depth), server));
        servers.into_iter().map(|(server, _)| server.clone()).collect()
    }

    /// Notes an event whose last byte is just before `end`.
    fn add(&mut self, json: &str, end: u64, listing: Listing) {
        if !json.starts_with('{') {
            return;
        }
        // Whether it is malformed is for the second pass to say, by the one rule for that.
        let outline = serde_json::from_str::<Outline>(json).ok();
        self.places.push(Place {
            depth: outline.as_ref().map_or(u64::MAX, |outline| outline.depth),
            fingerprint: self.fingerprints.hash_one(json),
            listing,
            offset: end - json.len() as u64,
            length: json.len(),
        });
        if let Some(outline) = outline.filter(|_| self.keys.len() < MAX_KEYS) {
            self.add_signers(outline, listing);
        }
    }

    fn add_signers(&mut self, mut event: Outline, listing: Listing) {
        let member = (event.kind == "m.room.member")
            .then(|| serde_json::from_str::<MemberContent>(event.content.get()).ok());
        let member = member.flatten().unwrap_or_default();
        if POWER_EVENTS.contains(&&*event.kind) {
            let latest = self.officers.entry(event.sender.server_name().to_owned()).or_default();
            *latest = event.depth.max(*latest);
        }
        let is_joined = member.membership == "join" && listing == Listing::State;
        if is_joined && !self.servers.contains(event.sender.server_name()) {
            self.servers.insert(event.sender.server_name().to_owned());
        }
        for signer in member.join_authorised_via_users_server.iter().chain([&event.sender]) {
            let server = signer.server_name();
            for id in event.signatures.remove(server.as_str()).unwrap_or_default().into_keys() {
                let at = self.keys.entry((server.to_owned(), id)).or_insert(event.origin_server_ts);
                *at = event.origin_server_ts.max(*at);
            }
        }
    }
}

struct Answer<'a> {
    index: &'a mut Index,
    meter: &'a Meter,
}

impl<'de> Visitor<'de> for Answer<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a state and its auth chain")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let Self { index, meter } = self;
        while let Some(name) = fields.next_key::<String>()? {
            match name.as_str() {
                "state" | "pdus" => fields.next_value_seed(Events(index, meter, Listing::State))?,
                "auth_chain" => fields.next_value_seed(Events(index, meter, Listing::AuthChain))?,
                "event" => index.event = fields.next_value()?,
                "members_omitted" => {
                    index.members_omitted = fields.next_value::<Option<bool>>()? == Some(true);
                }
                "servers_in_room" => {
                    let names = fields.next_value::<Option<Vec<String>>>()?.into_iter().flatten();
                    index.servers.extend(names.filter_map(|name| name.try_into().ok()));
                }
                _ => drop(fields.next_value::<IgnoredAny>()?),
            }
            meter.end_value();
        }
        Ok(())
    }
}

struct Events<'a>(&'a mut Index, &'a Meter, Listing);

impl<'de> DeserializeSeed<'de> for Events<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for Events<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of events")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut events: A) -> Result<(), A::Error> {
        let Self(index, meter, listing) = self;
        // The parser takes one byte at a time, and does not look beyond the end of an object.
        while let Some(event) = events.next_element::<Box<RawValue>>()? {
            index.add(event.get(), meter.end_value(), listing);
        }
        Ok(())
    }
}

/// How far the parser has read, and where the value before the present one ended.
#[derive(Default)]
struct Meter {
    read: Cell<u64>,
    last_end: Cell<u64>,
}

impl Meter {
    fn end_value(&self) -> u64 {
        self.last_end.set(self.read.get());
        self.read.get()
    }
}

struct Metered<'a, R> {
    inner: R,
    meter: &'a Meter,
}

impl<R: Read> Read for Metered<'_, R> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Meter { read, last_end } = self.meter;
        if read.get() - last_end.get() > MAX_VALUE_BYTES {
            return Err(io::Error::other("a value is too large"));
        }
        self.inner.read(buffer).inspect(|&count| read.set(read.get() + count as u64))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn member(depth: u64, server: &str, membership: &str) -> String {
        let event = json!({
            "type": "m.room.member", "sender": format!("@é:{server}"), "depth": depth,
            "origin_server_ts": depth, "content": { "membership": membership },
            "signatures": { server: { "ed25519:1": "" }, "bystander": { "ed25519:1": "" } },
        });
        format!("{event:#}")
    }

    #[test]
    fn each_event_is_found_again_once_and_after_those_of_lower_depth() {
        let (old, new, gone) =
            (member(1, "a", "join"), member(9, "a", "join"), member(5, "b", "leave"));
        let answer = format!(
            r#"{{"auth_chain": [{new}, 7,{old}], "origin": "a", "pdus": [ {new} , {{}},{gone}]}}"#
        );

        let index = Index::of(answer.as_bytes()).unwrap();

        let found =
            index.places.iter().map(|p| (&answer[p.offset as usize..][..p.length], p.listing));
        let (state, chain) = (Listing::State, Listing::AuthChain);
        assert_eq!(
            Vec::from_iter(found),
            [(&*old, chain), (&gone, state), (&new, state), ("{}", state)]
        );
        assert_eq!(Vec::from_iter(&index.servers), ["a"]);
        assert_eq!(index.keys().len(), 2);
    }

    #[test]
    fn an_answer_that_is_cut_short_or_has_an_endless_event_is_refused() {
        let cut_short = format!(r#"{{"pdus": [{}]"#, member(1, "a", "join"));
        assert!(Index::of(cut_short.as_bytes()).is_err());
        assert!(Index::of(br#"{"pdus": [{"a": ""#.chain(io::repeat(b'a'))).is_err());
    }
}
