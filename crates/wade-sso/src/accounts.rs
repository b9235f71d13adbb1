//! Which account a person at a provider has.

use ruma::{OwnedUserId, UserId};
use tokio::sync::Mutex;
use wade_accounts::Accounts;
use wade_http::{MatrixError, Result};
use wade_store::{Batch, LostName, Store};

use crate::{ProviderSettings, claims::Person};

/// How many people may share a username, as `ada`, `ada2`, `ada3` and so on.
const NAMESAKES: usize = 1000;
const MAX_NAME_CHARS: usize = 64;

pub(crate) struct LinkedAccounts {
    store: Store,
    accounts: Accounts,
    /// Held during a first login, so that two at once cannot take one account or make two.
    linking: Mutex<()>,
}

impl LinkedAccounts {
    pub(crate) fn new(store: Store, accounts: Accounts) -> Self {
        Self { store, accounts, linking: Mutex::default() }
    }

    pub(crate) async fn find(
        &self,
        provider: &ProviderSettings,
        person: &Person,
    ) -> Result<Option<OwnedUserId>> {
        let (provider, subject) = (provider.id.clone(), person.subject.clone());
        Ok(self.store.read(move |store| store.user_with_external_id(&provider, &subject)).await?)
    }

    /// The IDs of the providers at which `user` is known.
    pub(crate) async fn providers_of(&self, user: &UserId) -> Result<Vec<String>> {
        let user = user.to_owned();
        Ok(self.store.read(move |store| store.providers_of(&user)).await?)
    }

    /// The person's account, which a first login links or creates.
    pub(crate) async fn log_in(
        &self,
        provider: &ProviderSettings,
        person: &Person,
    ) -> Result<OwnedUserId> {
        self.active_account(provider, person).await.inspect_err(|refusal| {
            let (subject, why) = (&person.subject, refusal.message());
            tracing::info!(provider = provider.id, subject, why, "a login failed");
        })
    }

    async fn active_account(
        &self,
        provider: &ProviderSettings,
        person: &Person,
    ) -> Result<OwnedUserId> {
        let linking = self.linking.lock().await;
        let user = if let Some(user) = self.find(provider, person).await? {
            user
        } else if let Some(user) = self.link_existing(provider, person).await? {
            user
        } else {
            self.create(provider, person).await?
        };
        drop(linking);
        self.accounts.require_active(&user).await?;
        Ok(user)
    }

    /// The account that the person had in the lost time of a restore, or else the one with their username.
    async fn existing_account(
        &self,
        provider: &ProviderSettings,
        person: &Person,
    ) -> Result<Option<OwnedUserId>> {
        // It must match as it is. Tidied, `ada@elsewhere.example` and `ADA` would pass for `ada`.
        let named = person.claims.text(&provider.username_claim).and_then(|name| {
            let lowercase = self.accounts.identify(name)?;
            let user = UserId::parse(format!("@{name}:{}", lowercase.server_name())).ok();
            user.filter(|user| user.localpart() == name)
        });
        let (id, subject) = (provider.id.clone(), person.subject.clone());
        let choose = move |store: &Store| -> wade_store::Result<_> {
            Ok(match (store.lost_link(&id, &subject)?, named) {
                (None, Some(named)) => (!store.has_lost_link(&named)?).then_some(named),
                (lost, _) => lost,
            })
        };
        Ok(self.store.read(choose).await?)
    }

    async fn link_existing(
        &self,
        provider: &ProviderSettings,
        person: &Person,
    ) -> Result<Option<OwnedUserId>> {
        if !provider.link_existing_accounts {
            return Ok(None);
        }
        let Some(user) = self.existing_account(provider, person).await? else { return Ok(None) };
        // An account that is linked to this provider is another person's, even if it is closed.
        let providers = self.providers_of(&user).await?;
        if providers.contains(&provider.id) {
            return Ok(None);
        }
        self.accounts.require_active(&user).await?;
        // An account into which nobody can log in is a bridge's.
        if providers.is_empty() && !self.accounts.has_password(&user).await? {
            return Ok(None);
        }
        let mut batch = Batch::default();
        batch.link_external_id(&user, &provider.id, &person.subject);
        self.store.commit(batch).await?;
        tracing::info!(%user, provider = provider.id, "linked an account to single sign-on");
        Ok(Some(user))
    }

    async fn create(&self, provider: &ProviderSettings, person: &Person) -> Result<OwnedUserId> {
        if !provider.create_accounts {
            return Err(MatrixError::forbidden("You have no account on this server"));
        }
        let name = person.claims.text(&provider.username_claim).unwrap_or_default();
        let (id, subject) = (provider.id.clone(), person.subject.clone());
        let lost = self.store.read(move |store| store.lost_link(&id, &subject)).await?;
        let user = match lost {
            Some(user) if self.accounts.available(user.localpart()).await.is_ok() => user,
            Some(user) => {
                // A deactivation has outlasted the restore.
                self.accounts.require_active(&user).await?;
                self.free_user_id(&localpart_for(name)).await?
            }
            None => self.free_user_id(&localpart_for(name)).await?,
        };
        let (mut link, display_name) =
            (Batch::default(), person.claims.text(&provider.display_name_claim));
        link.link_external_id(&user, &provider.id, &person.subject);
        let display_name = display_name
            .map(|name| name.chars().filter(|it| !it.is_control()).take(MAX_NAME_CHARS).collect());
        self.accounts.create_linked(link, &user, display_name).await?;
        Ok(user)
    }

    async fn free_user_id(&self, name: &str) -> Result<OwnedUserId> {
        self.accounts.check_registration_is_open().await?;
        let numbered = (2..=NAMESAKES).map(|number| format!("{name}{number}"));
        for name in [name.to_owned()].into_iter().chain(numbered) {
            let (user, is_free) = match self.accounts.available(&name).await {
                Err(refusal) if refusal.status().is_client_error() => {
                    let Some(user) = self.accounts.identify(&name) else { continue };
                    (user, false)
                }
                outcome => (outcome?, true),
            };
            let id = user.clone();
            let lost = move |store: &Store| match is_free {
                true => store.lost_name(&id),
                false => {
                    Ok(store.is_remade_for_unknown_owner(&id)?.then_some(LostName::OwnerUnknown))
                }
            };
            match self.store.read(lost).await? {
                None if is_free => return Ok(user),
                None | Some(LostName::Linked) => {}
                // It may be this person's, who would be tied to another name for good.
                Some(LostName::OwnerUnknown) => {
                    let why = "Your name belongs to an account that was lost. Ask an admin";
                    return Err(MatrixError::forbidden(why));
                }
            }
        }
        Err(MatrixError::forbidden("Your username cannot be used on this server"))
    }
}

/// Makes a localpart of a username or an email address. Bridges' users begin with `_`.
fn localpart_for(name: &str) -> String {
    let name = name.split('@').next().unwrap_or_default().to_ascii_lowercase();
    let allowed = |it: char| if it.is_ascii_alphanumeric() || "-.".contains(it) { it } else { '_' };
    match String::from_iter(name.chars().take(MAX_NAME_CHARS).map(allowed)).trim_matches('_') {
        "" => "user".into(),
        name => name.into(),
    }
}
