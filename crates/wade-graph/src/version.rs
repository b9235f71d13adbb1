//! The room versions that Wade speaks.

use ruma::{
    RoomVersionId,
    room_version_rules::{RoomVersionRules, StateResolutionV2Rules},
};

/// A room version that Wade supports, so that its rules always exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RoomVersion {
    V10,
    V11,
    V12,
}

#[derive(Debug, thiserror::Error)]
#[error("room version {0} is not supported")]
pub struct UnsupportedVersion(pub String);

impl RoomVersion {
    pub const ALL: [Self; 3] = [Self::V10, Self::V11, Self::V12];

    pub fn id(self) -> RoomVersionId {
        match self {
            Self::V10 => RoomVersionId::V10,
            Self::V11 => RoomVersionId::V11,
            Self::V12 => RoomVersionId::V12,
        }
    }

    pub fn rules(self) -> &'static RoomVersionRules {
        match self {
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
