//! What a user wants to say, before it has a place in the graph.

use rand::{Rng, RngExt};
use ruma::{
    CanonicalJsonObject, OwnedUserId, ServerName, UserId,
    events::{StateEventType, TimelineEventType},
};

use crate::{
    graph::{Membership, StateKey},
    prose,
};

pub(crate) struct Draft {
    pub(crate) sender: OwnedUserId,
    pub(crate) event_type: TimelineEventType,
    pub(crate) state_key: Option<String>,
    pub(crate) content: CanonicalJsonObject,
}

impl Draft {
    pub(crate) fn message(sender: &UserId, rng: &mut impl Rng) -> Self {
        let body = prose::sentences(rng.random_range(1..=2), rng);
        Self {
            sender: sender.to_owned(),
            event_type: TimelineEventType::RoomMessage,
            state_key: None,
            content: strings([("body", body), ("msgtype", "m.text".into())]),
        }
    }

    pub(crate) fn state(
        sender: &UserId,
        event_type: impl Into<TimelineEventType>,
        state_key: &str,
        content: CanonicalJsonObject,
    ) -> Self {
        let (sender, state_key) = (sender.to_owned(), Some(state_key.to_owned()));
        Self { sender, event_type: event_type.into(), state_key, content }
    }

    /// A join under a fresh display name, which for a joined user is a rename.
    pub(crate) fn join(user: &UserId, rng: &mut impl Rng) -> Self {
        let mut content =
            strings([("displayname", prose::display_name(rng)), ("membership", "join".into())]);
        if rng.random() {
            let url = format!("mxc://{}/{:024x}", user.server_name(), rng.random::<u128>() >> 32);
            content.insert("avatar_url".into(), url.into());
        }
        Self::state(user, StateEventType::RoomMember, user.as_str(), content)
    }

    pub(crate) fn leave(user: &UserId) -> Self {
        let content = strings([("membership", "leave")]);
        Self::state(user, StateEventType::RoomMember, user.as_str(), content)
    }

    pub(crate) fn invite(member: &UserId, user: &UserId) -> Self {
        let content = strings([("membership", "invite")]);
        Self::state(member, StateEventType::RoomMember, user.as_str(), content)
    }

    pub(crate) fn ban(moderator: &UserId, user: &UserId) -> Self {
        let content = strings([("membership", "ban"), ("reason", "spam")]);
        Self::state(moderator, StateEventType::RoomMember, user.as_str(), content)
    }

    /// The piece of state that this sets.
    pub(crate) fn key(&self) -> Option<StateKey> {
        Some((self.event_type.to_string().into(), self.state_key.clone()?))
    }

    pub(crate) fn membership(&self) -> Option<Membership> {
        Membership::in_event(&self.event_type, &self.content)
    }
}

/// A JSON object whose values are all strings.
pub(crate) fn strings<const N: usize>(
    fields: [(&str, impl Into<String>); N],
) -> CanonicalJsonObject {
    fields.into_iter().map(|(name, value)| (name.into(), value.into().into())).collect()
}

/// A user whom `number` tells apart from all others.
pub(crate) fn user(number: usize, server: &ServerName, rng: &mut impl Rng) -> OwnedUserId {
    let id = format!("@{}{number}:{server}", prose::nickname(rng));
    id.try_into().expect("letters and digits make a valid localpart")
}
