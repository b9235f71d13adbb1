//! What handlers work with. Each names the parts it uses, alone or in a tuple, and sees no others.

use std::sync::Arc;

use axum::extract::FromRef;
use wade_accounts::{Accounts, Sessions};

use crate::status::Monitor;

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
    monitor: Arc<Monitor>,
    sessions: Sessions,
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

tuples! { (A, B) (A, B, C) (A, B, C, D) }

impl FromRef<Services> for () {
    fn from_ref(_: &Services) {}
}
