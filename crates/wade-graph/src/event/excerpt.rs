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
    /// The excerpt for users who are not listed, as nearly all are not.
    without_users: Box<RawValue>,
}

impl Levels {
    pub(crate) fn parse(content: &RawValue) -> Option<Self> {
        let mut rest: Object = serde_json::from_str(content.get()).ok()?;
        let users = serde_json::from_str(rest.remove("users")?.get()).ok()?;
        Some(Self { without_users: with_users(&rest, &BTreeMap::new())?, users, rest })
    }

    pub(crate) fn excerpt<'a>(
        &self,
        users: impl Iterator<Item = &'a str>,
    ) -> Option<Box<RawValue>> {
        let listed = users.filter_map(|user| Some((user, &**self.users.get(user)?)));
        let listed = BTreeMap::from_iter(listed);
        if listed.is_empty() {
            Some(self.without_users.clone())
        } else {
            with_users(&self.rest, &listed)
        }
    }
}

fn with_users(rest: &Object, users: &BTreeMap<&str, &RawValue>) -> Option<Box<RawValue>> {
    let users = to_raw_value(users).ok()?;
    let fields = rest.iter().map(|(name, value)| (&**name, value));
    to_raw_value(&fields.chain([("users", &users)]).collect::<BTreeMap<_, _>>()).ok()
}
