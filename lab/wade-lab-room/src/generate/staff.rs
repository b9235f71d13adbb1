//! Who holds power in the room.
//!
//! Nobody who uses a power ever loses it, so no action of the staff is undone by a concurrent one.

use ruma::{CanonicalJsonObject, CanonicalJsonValue, Int, room_version_rules::AuthorizationRules};

use super::plot::{FOUNDER, Person, Who};

/// The first few moderators may also edit the power levels.
const ADMINS: usize = 5;

const FOUNDER_LEVEL: i32 = 100;
const ADMIN_LEVEL: i32 = 90;
const MODERATOR_LEVEL: i32 = 50;
const HONOURED_LEVEL: i32 = 10;

pub(super) struct Staff {
    /// The founder, then the others in the order of their promotion.
    moderators: Vec<Who>,
    honoured: Option<Who>,
}

impl Staff {
    pub(super) fn new() -> Self {
        Self { moderators: vec![FOUNDER], honoured: None }
    }

    pub(super) fn moderators(&self) -> &[Who] {
        &self.moderators
    }

    pub(super) fn admins(&self) -> &[Who] {
        &self.moderators[..self.moderators.len().min(1 + ADMINS)]
    }

    pub(super) fn promote(&mut self, who: Who) {
        self.moderators.push(who);
    }

    pub(super) fn honour(&mut self, who: Option<Who>) {
        self.honoured = who;
    }

    /// The content of a power levels event.
    pub(super) fn levels(
        &self,
        people: &[Person],
        rules: &AuthorizationRules,
    ) -> CanonicalJsonObject {
        let level_of_nth = |nth| match nth {
            0 => FOUNDER_LEVEL,
            1..=ADMINS => ADMIN_LEVEL,
            _ => MODERATOR_LEVEL,
        };
        let users = (self.moderators.iter().enumerate())
            .map(|(nth, &who)| (who, level_of_nth(nth)))
            .filter(|&(who, _)| who != FOUNDER || !rules.explicitly_privilege_room_creators)
            .chain(self.honoured.map(|who| (who, HONOURED_LEVEL)))
            .map(|(who, level)| (people[who].id.as_str(), level));

        let mut content = numbers([
            ("ban", MODERATOR_LEVEL),
            ("events_default", 0),
            ("invite", 0),
            ("kick", MODERATOR_LEVEL),
            ("redact", MODERATOR_LEVEL),
            ("state_default", MODERATOR_LEVEL),
            ("users_default", 0),
        ]);
        content.insert("events".into(), numbers([("m.room.power_levels", ADMIN_LEVEL)]).into());
        content.insert("users".into(), numbers(users).into());
        content
    }
}

fn numbers<'a>(fields: impl IntoIterator<Item = (&'a str, i32)>) -> CanonicalJsonObject {
    let field = |(name, n): (&str, i32)| (name.into(), CanonicalJsonValue::Integer(Int::from(n)));
    fields.into_iter().map(field).collect()
}
