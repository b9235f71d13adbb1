//! The part of a room's state that a sliding sync asks for: its `required_state`.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use ruma::UserId;
use wade_graph::{EventIndex, Graph, Slot};
use wade_rooms::{Result, View};

const MEMBER: &str = "m.room.member";
const ANY: &str = "*";

pub(super) struct RequiredState {
    /// The state keys of each type, with `$ME` replaced. Either may be `*`.
    keys_by_type: BTreeMap<String, BTreeSet<String>>,
    /// Set if any configuration has `["*", "*"]`. Beside that, an entry for a type narrows what is sent
    /// of that type (MSC4186). These are the types that all such configurations narrow.
    all_types_but: Option<BTreeSet<String>>,
    /// The slots that are named exactly.
    slots: BTreeSet<Slot>,
    /// Whether a slot that is not among them may still be wanted, and is not a member's.
    has_wildcards: bool,
    /// Equal for equal requirements.
    pub fingerprint: u64,
}

impl RequiredState {
    /// All that any of the `configurations` asks for.
    pub(super) fn new<'p>(
        configurations: impl Iterator<Item = &'p [(String, String)]>,
        user: &UserId,
    ) -> Self {
        let mut keys_by_type = BTreeMap::<String, BTreeSet<String>>::new();
        let mut all_types_but = None;
        for pairs in configurations {
            for (event_type, key) in pairs {
                let key = if key == "$ME" { user.as_str() } else { key };
                keys_by_type.entry(event_type.clone()).or_default().insert(key.to_owned());
            }
            if pairs.iter().any(|(event_type, key)| event_type == ANY && key == ANY) {
                let own = BTreeSet::from_iter(pairs.iter().map(|(name, _)| name.clone()));
                all_types_but = Some(all_types_but.map(|others| &own & &others).unwrap_or(own));
            }
        }
        let (mut slots, mut has_wildcards) = (BTreeSet::new(), false);
        for (event_type, key) in
            keys_by_type.iter().flat_map(|(name, keys)| keys.iter().map(move |key| (name, key)))
        {
            has_wildcards |= event_type == ANY || key == ANY && event_type != MEMBER;
            if key != ANY && key != "$LAZY" {
                slots.insert(Slot::new(if event_type == ANY { MEMBER } else { event_type }, key));
            }
        }
        let mut hasher = DefaultHasher::new();
        (&keys_by_type, &all_types_but).hash(&mut hasher);
        Self { keys_by_type, all_types_but, slots, has_wildcards, fingerprint: hasher.finish() }
    }

    pub(super) fn wants_all_members(&self) -> bool {
        self.wants_named(MEMBER, ANY)
    }

    /// The members who are named, and so are wanted whether or not they have spoken.
    pub(super) fn members(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().copied().filter(Slot::is_member)
    }

    /// `$LAZY` wants every member event that a lazy-loading `/sync` would be sent.
    pub(super) fn wants(&self, view: &View, slot: Slot, event: EventIndex) -> Result<bool> {
        if self.slots.contains(&slot) {
            Ok(true)
        } else if slot.is_member() {
            Ok(self.wants_named(MEMBER, "$LAZY"))
        } else if self.has_wildcards {
            let event = view.event(event)?;
            Ok(self.wants_named(event.type_name(), event.state_key().unwrap_or_default()))
        } else {
            Ok(false)
        }
    }

    fn wants_named(&self, event_type: &str, key: &str) -> bool {
        let lists =
            |event_type, key| self.keys_by_type.get(event_type).is_some_and(|it| it.contains(key));
        lists(event_type, key)
            || lists(event_type, ANY)
            || key != ANY && lists(ANY, key)
            || self.all_types_but.as_ref().is_some_and(|narrowed| !narrowed.contains(event_type))
    }
}
