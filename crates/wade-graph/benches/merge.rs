//! What a change and a merge cost as a room grows: `cargo bench -p wade-graph`.
//!
//! Everything is in memory, so this is the algorithms' cost without the store's.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    num::NonZeroU64,
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, owned_room_id, owned_server_name};
use serde_json::{Value, json};
use wade_graph::*;

const FOUNDER: &str = "@founder:hub";
const POWER_LEVEL_CHANGES: u32 = 70;

fn main() {
    println!("version  members   change  merge of 2 renames  merge of 2 x 1,000 renames");
    for version in [RoomVersion::V11, RoomVersion::V12] {
        for members in [1_800, 180_000] {
            let (mut room, state) = Room::with(version, members);
            let mut measure = |renames: u32, repeats: u32| {
                let times = (0..repeats).map(|repeat| {
                    let [left, right] = [0, 1].map(|side| {
                        let users = (0..renames).map(|n| (repeat + 2 * n + side) * 7 % members);
                        users.fold(state, |state, user| room.join(state, user))
                    });
                    timed(|| {
                        resolve(&room, version, &[left, right]).and_then(|r| r.write(&mut room))
                    })
                });
                median(times.collect())
            };
            let (small, large) = (measure(1, 201), measure(1000, 5));
            let change = median(std::mem::take(&mut room.changes));
            println!(
                "{version:?}      {members:7}  {change:>7.1?}  {small:>18.1?}  {large:>26.1?}"
            );
        }
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let start = Instant::now();
    std::hint::black_box(work());
    start.elapsed()
}

fn median(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() / 2]
}

struct Room {
    version: RoomVersion,
    id: Option<OwnedRoomId>,
    identity: Identity,
    events: Vec<Arc<Event>>,
    nodes: Vec<Arc<Node>>,
    auth_edges: BTreeSet<(EventIndex, EventIndex)>,
    changes: Vec<Duration>,
}

impl Room {
    fn with(version: RoomVersion, members: u32) -> (Self, State) {
        let mut room = Self {
            version,
            id: (version != RoomVersion::V12).then(|| owned_room_id!("!room:hub")),
            identity: Identity::from_seed(owned_server_name!("hub"), "a".to_owned(), &[1; 32]),
            events: Vec::new(),
            nodes: Vec::new(),
            auth_edges: BTreeSet::new(),
            changes: Vec::new(),
        };
        let create = json!({"room_version": version.id()});
        let mut state = room.set(State::EMPTY, FOUNDER, "m.room.create", "", create);
        room.id = Some(room.events[0].room_id().to_owned());
        state = room.set(state, FOUNDER, "m.room.member", FOUNDER, json!({"membership": "join"}));
        state = room.set(state, FOUNDER, "m.room.join_rules", "", json!({"join_rule": "public"}));
        for user in 0..members {
            if user % (members / POWER_LEVEL_CHANGES) == 0 {
                let users =
                    if version == RoomVersion::V12 { json!({}) } else { json!({FOUNDER: 100}) };
                state =
                    room.set(state, FOUNDER, "m.room.power_levels", "", json!({"users": users}));
            }
            state = room.join(state, user);
        }
        (room, state)
    }

    fn join(&mut self, state: State, user: u32) -> State {
        // Roughly Zipf: half of the users are on one server, a quarter on the next, and so on.
        let user = format!("@user{user}:server{}", (user + 1).trailing_zeros());
        self.set(state, &user, "m.room.member", &user, json!({"membership": "join"}))
    }

    fn set(&mut self, state: State, sender: &str, kind: &str, key: &str, content: Value) -> State {
        let draft = Draft {
            sender: sender.try_into().expect("a user ID"),
            kind: kind.into(),
            state_key: Some(key.to_owned()),
            content: serde_json::from_value(content).expect("an object"),
        };
        let slots = draft.auth_slots(self.version).expect("a known membership");
        let cited = slots.into_iter().filter_map(|slot| state.get(self, slot).ok()?);
        let cited: Vec<Entry> = cited.collect();
        let stated = cited.iter().filter(|e| self.version != RoomVersion::V12 || e.event.0 > 0);
        let index = EventIndex(self.events.len() as u32);
        let citations = Citations {
            prev_events: self.events.last().map(|last| last.id().to_owned()).into_iter().collect(),
            auth_events: stated.map(|entry| entry.hash.event_id()).collect(),
            depth: index.0.into(),
            origin_server_ts: MilliSecondsSinceUnixEpoch(index.0.into()),
        };
        let signed = draft.sign(self.version, self.id.as_deref(), &citations, &self.identity);
        let (pdu, auth) =
            (signed.expect("a small event").into_pdu(), cited.iter().map(|e| e.event));
        let event = Event::new(index, pdu, auth.collect());
        self.auth_edges.extend(event.auth.iter().map(|&cited| (cited, index)));
        let entry = event.entry().expect("a state event");
        self.events.push(Arc::new(event));

        let start = Instant::now();
        let Ok(state) = state.with(self, entry);
        self.changes.push(start.elapsed());
        state
    }
}

impl Graph for Room {
    type Error = Infallible;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>, Infallible> {
        Ok(self.events[index.0 as usize].clone())
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>, Infallible> {
        Ok(self.nodes[id.0.get() as usize - 1].clone())
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>, Infallible> {
        let later = (cited, EventIndex(after.0 + 1))..=(cited, EventIndex(u32::MAX));
        Ok(self.auth_edges.range(later).take(32).map(|&(_, citer)| citer).collect())
    }
}

impl GraphMut for Room {
    fn add_node(&mut self, node: Node) -> NodeId {
        self.nodes.push(Arc::new(node));
        NodeId(NonZeroU64::MIN.saturating_add(self.nodes.len() as u64 - 1))
    }
}
