//! What handlers work with. Each names the parts it uses, alone or in a tuple, and sees no others.

use std::sync::Arc;

use wade_account_data::AccountData;
use wade_accounts::{Accounts, OpenIdTokens, RegistrationTokens, Sessions};
use wade_appservices::Appservices;
use wade_directory::{Directory, UserDirectory};
use wade_email::{Emails, Validations};
use wade_encryption::{Backups, DeviceLists, IdentityKeys, OneTimeKeys, ToDevice};
use wade_ephemeral::{Ephemeral, Presence, Receipts, Typing};
use wade_federation::{Features, Remote};
use wade_index::Indexer;
use wade_limits::{RateLimiter, RateLimits, users};
use wade_media::{Media, Previews};
use wade_poll::Poller;
use wade_push::{Notifications, Push, PushRules, Pushers};
use wade_rooms::Rooms;
use wade_sso::SingleSignOn;
use wade_store::Store;

use crate::{
    account::{
        Applications, AppserviceUsers, Closing, EmailLinks, Entrance, Nonces, Reauthentication,
        Repeats, Visits, email_pages,
    },
    appservices,
    filters::Filters,
    lookups::Lookups,
    oauth::{CodeGrants, DeviceGrants, IdentityResets, Mailboxes},
    profile::Profiles,
    rate_limit::Limiters,
    rooms::{
        Aliases, Invites, Memberships, Moving, Notices, ProfileAnnouncer, Scheduler, StateWait,
        Successors, UnfinishedUpgrades, UpgradesElsewhere, first_rooms::FirstRooms,
        search::Searches,
    },
    settings::{Settings, WebClients},
    sync::{EncryptionSync, LazyDevices, SentMembersCache, Sources, sliding},
};

wade_http::services! {
    pub(crate) struct Services {
        account_data: AccountData,
        accounts: Accounts,
        aliases: Aliases,
        applications: Arc<Applications>,
        appservices: Appservices,
        appservice_users: AppserviceUsers,
        backups: Backups,
        closing: Closing,
        code_grants: CodeGrants,
        device_grants: DeviceGrants,
        device_lists: DeviceLists,
        directory: Directory,
        email_links: EmailLinks,
        entrance: Entrance,
        openid_tokens: OpenIdTokens,
        to_device: ToDevice,
        identity_keys: IdentityKeys,
        identity_resets: IdentityResets,
        one_time_keys: OneTimeKeys,
        filters: Filters,
        lazy_devices: LazyDevices,
        limiters: Arc<Limiters>,
        indexer: Indexer,
        invites: Invites,
        mailboxes: Mailboxes,
        media: Media,
        memberships: Memberships,
        nonces: Arc<Nonces>,
        notices: Notices,
        notifications: Notifications,
        reauthentication: Reauthentication,
        state_wait: StateWait,
        poller: Poller,
        presence: Presence,
        previews: Option<Previews>,
        profiles: Profiles,
        push_rules: PushRules,
        pushers: Pushers,
        receipts: Receipts,
        registration_tokens: RegistrationTokens,
        remote: Remote,
        repeats: Repeats,
        rooms: Rooms,
        scheduler: Scheduler,
        searches: Searches,
        sent_members: SentMembersCache,
        sessions: Sessions,
        settings: Arc<Settings>,
        single_sign_on: Option<SingleSignOn>,
        sliding_connections: sliding::Connections,
        sources: Arc<Sources>,
        store: Store,
        successors: Successors,
        unfinished_upgrades: UnfinishedUpgrades,
        typing: Typing,
        user_directory: UserDirectory,
        visits: Visits,
    }
}

impl Services {
    pub(crate) fn new(
        settings: Settings,
        store: Store,
        rooms: Rooms,
        remote: Remote,
        features: Features,
        web: WebClients,
    ) -> Self {
        let Features {
            appservices,
            indexer,
            directory,
            encryption,
            media,
            openid_tokens,
            edu_queue,
            edu_handlers,
            ..
        } = features;
        let settings = Arc::new(settings);
        let (us, state_wait) = (&settings.server_name, StateWait(settings.partial_state_wait));
        rooms.wait_for_backlogs(settings.partial_state_wait);
        let pepper = settings.password_pepper.clone();
        let accounts = Accounts::new(
            us.clone(),
            store.clone(),
            appservices.clone(),
            pepper,
            settings.min_password_length,
        );
        let lookups = Lookups::new(remote.clone());
        let limiters = Arc::new(Limiters::new(settings.rate_limits));
        let single_sign_on = settings.single_sign_on.clone().map(|chosen| {
            SingleSignOn::new(chosen, store.clone(), accounts.clone(), &web.identity_providers)
        });
        let edus = (edu_queue, &edu_handlers);
        let Ephemeral { presence, receipts, typing } =
            Ephemeral::start(us.clone(), store.clone(), rooms.clone(), edus, settings.presence);
        let poller = Poller::start(&store, rooms.clone(), settings.rate_limits);
        let Push { notifications, pushers } =
            Push::start(store.clone(), poller.clone(), web.push_gateways, settings.servers.clone());
        appservices.start_feeds(&wade_appservices::Sources {
            rooms: rooms.clone(),
            typing: typing.clone(),
            receipts: receipts.clone(),
            presence: presence.clone(),
            one_time_keys: encryption.one_time_keys.clone(),
            present: appservices::present,
            servers: settings.servers.clone(),
        });
        let account_data = AccountData::new(store.clone());
        let aliases = Aliases::new(
            us.clone(),
            store.clone(),
            rooms.clone(),
            lookups.clone(),
            appservices.clone(),
        );
        let successors =
            Successors::new(store.clone(), rooms.clone(), remote.clone(), account_data.clone());
        let late_joins = successors.clone().follow_late_joins();
        wade_tasks::spawn_service("following late joins", late_joins);
        let sessions = Sessions::new(
            store.clone(),
            encryption.device_lists.clone(),
            settings.access_token_lifetime,
        );
        let announcer = ProfileAnnouncer::start(store.clone(), rooms.clone());
        let memberships = Memberships::new(
            store.clone(),
            rooms.clone(),
            remote.clone(),
            lookups.clone(),
            state_wait,
            announcer.clone(),
        );
        let moving = Moving {
            is_default: settings.follows_upgrades,
            store: store.clone(),
            rooms: rooms.clone(),
            remote: remote.clone(),
            account_data: account_data.clone(),
            appservices: appservices.clone(),
            memberships: memberships.clone(),
            successors: successors.clone(),
            followed: RateLimiter::new(users::FOLLOWED_UPGRADES, RateLimits::Enforced).into(),
            under_way: Arc::default(),
        };
        let upgrades = UpgradesElsewhere {
            store: store.clone(),
            rooms: rooms.clone(),
            aliases: aliases.clone(),
            moving,
        };
        wade_tasks::spawn_service("following upgrades", upgrades.follow());
        let unfinished_upgrades =
            UnfinishedUpgrades::new(store.clone(), rooms.clone(), memberships.clone());
        wade_tasks::spawn_worker("ending upgrades", unfinished_upgrades.clone().end_all());
        let first_rooms = FirstRooms {
            chosen: settings.first_rooms.clone(),
            store: store.clone(),
            aliases: aliases.clone(),
            memberships: memberships.clone(),
        };
        if !settings.first_rooms.is_empty() {
            wade_tasks::spawn_worker(
                "joining first rooms",
                first_rooms.join_each(accounts.newcomers()),
            );
        }
        let closing = Closing {
            accounts: accounts.clone(),
            memberships: memberships.clone(),
            rooms: rooms.clone(),
            sessions: sessions.clone(),
            store: store.clone(),
            unfinished: Arc::default(),
        };
        wade_tasks::spawn_service("leaving for closed accounts", closing.clone().finish_leaving());
        let entrance = Entrance {
            accounts: accounts.clone(),
            limiters: limiters.clone(),
            passwords: settings.passwords,
            sessions: sessions.clone(),
        };
        wade_tasks::spawn_worker("folding addresses", Emails(store.clone()).fold_stored());
        let validations = settings.mailer.clone().map(|mailer| {
            let page = settings.url_of(email_pages::CONFIRM_PATH);
            Validations::start(store.clone(), mailer, us.clone(), page)
        });
        let notices =
            Notices::new(settings.clone(), store.clone(), rooms.clone(), account_data.clone());
        let registration_tokens = RegistrationTokens::new(store.clone(), accounts.clone());
        Self {
            scheduler: Scheduler::start(
                store.clone(),
                (rooms.clone(), indexer.clone()),
                accounts.clone(),
                limiters.clone(),
                notices.clone(),
                remote.clone(),
                state_wait,
            ),
            email_links: EmailLinks {
                emails: Emails(store.clone()),
                entrance: entrance.clone(),
                validations,
            },
            visits: Visits::new(
                entrance.clone(),
                settings.clone(),
                single_sign_on.clone(),
                registration_tokens.clone(),
            ),
            entrance,
            code_grants: CodeGrants::default(),
            device_grants: DeviceGrants::default(),
            identity_resets: IdentityResets::new(settings.clone()),
            mailboxes: Mailboxes::default(),
            sources: Arc::new(Sources {
                encryption: EncryptionSync::new(&encryption),
                notifications: notifications.clone(),
                presence: presence.clone(),
                receipts: receipts.clone(),
                typing: typing.clone(),
            }),
            closing,
            sessions,
            device_lists: encryption.device_lists,
            to_device: encryption.to_device,
            openid_tokens,
            successors,
            unfinished_upgrades,
            user_directory: UserDirectory::new(rooms.clone()),
            notices,
            push_rules: PushRules::new(account_data.clone()),
            account_data,
            reauthentication: Reauthentication::new(
                accounts.clone(),
                limiters.clone(),
                settings.passwords,
                single_sign_on.clone(),
            ),
            single_sign_on,
            registration_tokens,
            appservice_users: AppserviceUsers {
                appservices: appservices.clone(),
                accounts: accounts.clone(),
                limiters: limiters.clone(),
            },
            accounts,
            aliases,
            appservices,
            backups: encryption.backups,
            directory,
            identity_keys: encryption.identity_keys,
            one_time_keys: encryption.one_time_keys,
            invites: Invites::new(store.clone(), settings.rate_limits),
            filters: Filters::new(store.clone(), rooms.clone()),
            limiters,
            indexer,
            previews: web.previews.map(|web| Previews::new(media.clone(), web)),
            media,
            memberships,
            applications: Arc::default(),
            nonces: Arc::default(),
            repeats: Repeats::default(),
            state_wait,
            notifications,
            poller,
            presence,
            pushers,
            receipts,
            profiles: Profiles::new(us.clone(), store.clone(), lookups, announcer),
            remote,
            rooms,
            searches: Searches::new(&store),
            lazy_devices: LazyDevices::default(),
            sent_members: SentMembersCache::default(),
            settings,
            sliding_connections: sliding::Connections::default(),
            store,
            typing,
        }
    }
}
