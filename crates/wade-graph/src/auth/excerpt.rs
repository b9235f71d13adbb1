//! Power levels cut down to the users whom one event concerns.
//!
//! ruma parses the whole list for every check, which with fifty moderators is most of its cost.

use std::collections::BTreeMap;

use serde_json::value::{RawValue, to_raw_value};

type Object = BTreeMap<Box<str>, Box<RawValue>>;

/// The content of a power-level event, taken apart once.
#[derive(Clone, Debug)]
pub(crate) struct Levels {
    users: Object,
    rest: Object,
}

impl Levels {
    pub(crate) fn parse(content: &RawValue) -> Option<Self> {
        let mut rest: Object = serde_json::from_str(content.get()).ok()?;
        let users = serde_json::from_str(rest.remove("users")?.get()).ok()?;
        Some(Self { users, rest })
    }

    pub(super) fn excerpt<'a>(
        &self,
        users: impl Iterator<Item = &'a str>,
    ) -> Option<Box<RawValue>> {
        let users: BTreeMap<_, _> =
            users.filter_map(|user| self.users.get_key_value(user)).collect();
        let users = to_raw_value(&users).ok()?;
        let fields = self.rest.iter().map(|(name, value)| (&**name, value));
        to_raw_value(&fields.chain([("users", &users)]).collect::<BTreeMap<_, _>>()).ok()
    }
}
