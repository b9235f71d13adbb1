//! What handlers work with. Each names the parts it uses, alone or in a tuple, and sees no others.

use std::sync::Arc;

use axum::extract::FromRef;
use wade_store::Store;

use crate::{
    Settings,
    account::{Accounts, Nonces},
    filters::Filters,
    profile::Profiles,
    rate_limit::Limiters,
    session::Sessions,
};

macro_rules! services {
    ($($name:ident: $part:ty,)*) => {
        pub(crate) struct Services {
            $($name: $part,)*
        }

        $(impl FromRef<Services> for $part {
            fn from_ref(services: &Services) -> Self {
                services.$name.clone()
            }
        })*
    };
}

services! {
    accounts: Arc<Accounts>,
    filters: Filters,
    limiters: Arc<Limiters>,
    nonces: Arc<Nonces>,
    profiles: Profiles,
    sessions: Sessions,
    settings: Arc<Settings>,
}

impl Services {
    pub(crate) fn new(settings: Settings, store: Store) -> Self {
        Self {
            accounts: Arc::new(Accounts::new(settings.server_name.clone(), store.clone())),
            filters: Filters::new(store.clone()),
            limiters: Arc::new(Limiters::new(settings.rate_limits)),
            nonces: Arc::default(),
            profiles: Profiles::new(store.clone()),
            sessions: Sessions::new(store),
            settings: Arc::new(settings),
        }
    }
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
