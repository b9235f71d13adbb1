//! What handlers work with. Each names the parts it uses, alone or in a tuple, and sees no others.

use std::sync::Arc;

use axum::extract::FromRef;
use wade_account_data::AccountData;
use wade_accounts::{Accounts, OpenIdTokens, Sessions};
use wade_directory::Directory;
use wade_encryption::{Backups, DeviceLists, IdentityKeys, OneTimeKeys, ToDevice};
use wade_federation::{Features, Remote};
use wade_rooms::Rooms;
use wade_store::Store;

use crate::{
    account::{Nonces, PasswordStage},
    filters::Filters,
    lookups::Lookups,
    profile::Profiles,
    rate_limit::Limiters,
    rooms::{Aliases, Memberships, Patience},
    settings::Settings,
    sync::{EncryptionSync, Poller, SentMembersCache},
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
    account_data: AccountData,
    accounts: Accounts,
    aliases: Aliases,
    backups: Backups,
    device_lists: DeviceLists,
    directory: Directory,
    encryption_sync: EncryptionSync,
    openid_tokens: OpenIdTokens,
    to_device: ToDevice,
    identity_keys: IdentityKeys,
    one_time_keys: OneTimeKeys,
    filters: Filters,
    limiters: Arc<Limiters>,
    memberships: Memberships,
    nonces: Arc<Nonces>,
    password_stage: PasswordStage,
    patience: Patience,
    poller: Poller,
    profiles: Profiles,
    remote: Remote,
    rooms: Rooms,
    sent_members: SentMembersCache,
    sessions: Sessions,
    settings: Arc<Settings>,
    store: Store,
}

impl Services {
    pub(crate) fn new(
        settings: Settings,
        store: Store,
        rooms: Rooms,
        remote: Remote,
        features: Features,
    ) -> Self {
        let Features { directory, encryption, openid_tokens, .. } = features;
        let (us, patience) = (&settings.server_name, Patience(settings.partial_state_wait));
        let accounts = Accounts::new(us.clone(), store.clone());
        let lookups = Lookups::new(remote.clone());
        let limiters = Arc::new(Limiters::new(settings.rate_limits));
        Self {
            encryption_sync: EncryptionSync::new(&encryption),
            sessions: Sessions::new(
                store.clone(),
                encryption.device_lists.clone(),
                settings.access_token_lifetime,
            ),
            device_lists: encryption.device_lists,
            to_device: encryption.to_device,
            openid_tokens,
            account_data: AccountData::new(store.clone()),
            password_stage: PasswordStage::new(accounts.clone(), limiters.clone()),
            accounts,
            aliases: Aliases::new(us.clone(), store.clone(), rooms.clone(), lookups.clone()),
            backups: encryption.backups,
            directory,
            identity_keys: encryption.identity_keys,
            one_time_keys: encryption.one_time_keys,
            filters: Filters::new(store.clone()),
            limiters,
            memberships: Memberships::new(store.clone(), rooms.clone(), remote.clone(), patience),
            nonces: Arc::default(),
            patience,
            poller: Poller::start(&store, rooms.clone()),
            profiles: Profiles::new(us.clone(), store.clone(), lookups),
            remote,
            rooms,
            sent_members: SentMembersCache::default(),
            settings: Arc::new(settings),
            store,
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
