//! The room versions that Wade speaks.

use ruma::{
    RoomId, RoomVersionId,
    room_version_rules::{RoomVersionRules, StateResolutionV2Rules},
};

use crate::EventHash;

/// A room version that Wade supports, so that its rules always exist.
///
/// Before version 6 events need not be canonical JSON, and everything here relies on that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RoomVersion {
    V6,
    V7,
    V8,
    V9,
    V10,
    V11,
    V12,
}

#[derive(Debug, thiserror::Error)]
#[error("room version {0} is not supported, only versions 6 to 12")]
pub struct UnsupportedVersion(pub String);

impl RoomVersion {
    /// The create event that every other event of `room` cites by its `room_id` alone, from version 12 on.
    pub fn implied_create(self, room: &RoomId) -> Option<EventHash> {
        self.rules().authorization.room_create_event_id_as_room_id.then_some(())?;
        EventHash::from_base64(room.as_str().strip_prefix('!')?)
    }

    pub const ALL: [Self; 7] =
        [Self::V6, Self::V7, Self::V8, Self::V9, Self::V10, Self::V11, Self::V12];

    pub fn id(self) -> RoomVersionId {
        match self {
            Self::V6 => RoomVersionId::V6,
            Self::V7 => RoomVersionId::V7,
            Self::V8 => RoomVersionId::V8,
            Self::V9 => RoomVersionId::V9,
            Self::V10 => RoomVersionId::V10,
            Self::V11 => RoomVersionId::V11,
            Self::V12 => RoomVersionId::V12,
        }
    }

    pub fn rules(self) -> &'static RoomVersionRules {
        match self {
            Self::V6 => &RoomVersionRules::V6,
            Self::V7 => &RoomVersionRules::V7,
            Self::V8 => &RoomVersionRules::V8,
            Self::V9 => &RoomVersionRules::V9,
            Self::V10 => &RoomVersionRules::V10,
            Self::V11 => &RoomVersionRules::V11,
            Self::V12 => &RoomVersionRules::V12,
        }
    }

    pub(crate) fn resolution(self) -> &'static StateResolutionV2Rules {
        self.rules().state_res.v2_rules().expect("every version since 2 resolves this way")
    }
}

impl std::str::FromStr for RoomVersion {
    type Err = UnsupportedVersion;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let found = Self::ALL.into_iter().find(|version| version.id().as_str() == name);
        found.ok_or_else(|| UnsupportedVersion(name.to_owned()))
    }
}

impl TryFrom<&RoomVersionId> for RoomVersion {
    type Error = UnsupportedVersion;

    fn try_from(id: &RoomVersionId) -> Result<Self, Self::Error> {
        id.as_str().parse()
    }
}
