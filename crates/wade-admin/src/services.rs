//! What handlers work with. Each names the parts it uses, alone or in a tuple, and sees no others.

use std::sync::Arc;

use axum::extract::FromRef;
use wade_accounts::{Accounts, RegistrationTokens, Sessions};
use wade_client::{Memberships, Profiles};
use wade_media::Media;
use wade_rooms::Rooms;
use wade_store::Store;

use crate::{admin::Operator, redaction::Redactions, status::Monitor};

macro_rules! services {
    ($($name:ident: $part:ty,)*) => {
        /// The parts of the server that admins reach. They must be the ones that serve clients and
        /// peers, since some of them keep things in memory.
        pub struct Services {
            $(pub $name: $part,)*
        }

        $(impl FromRef<Services> for $part {
            fn from_ref(services: &Services) -> Self {
                services.$name.clone()
            }
        })*
    };
}

services! {
    accounts: Accounts,
    media: Media,
    memberships: Memberships,
    monitor: Arc<Monitor>,
    operator: Operator,
    profiles: Profiles,
    redactions: Redactions,
    registration_tokens: RegistrationTokens,
    rooms: Rooms,
    sessions: Sessions,
    store: Store,
}

macro_rules! tuples {
    ($(($($part:ident),*))*) => {$(
        impl<$($part: FromRef<Services>),*> FromRef<Services> for ($($part,)*) {
            fn from_ref(services: &Services) -> Self {
                ($($part::from_ref(services),)*)
            }
        }
    )*};
}

tuples! { (A, B) (A, B, C) (A, B, C, D) (A, B, C, D, E) }

impl FromRef<Services> for () {
    fn from_ref(_: &Services) {}
}
