//! The five memberships.

use serde::{Deserialize, Serialize};

/// Unlike ruma's `MembershipState` it has no custom case: no such event is ever authorized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Membership {
    Join,
    Invite,
    Knock,
    Leave,
    Ban,
}

impl Membership {
    pub(crate) fn named(name: &str) -> Option<Self> {
        let all = [Self::Join, Self::Invite, Self::Knock, Self::Leave, Self::Ban];
        all.into_iter().find(|membership| membership.as_str() == name)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Join => "join",
            Self::Invite => "invite",
            Self::Knock => "knock",
            Self::Leave => "leave",
            Self::Ban => "ban",
        }
    }
}
