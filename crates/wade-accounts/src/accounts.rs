//! Creating accounts, proving that one is yours, and closing them.

use std::sync::Arc;

use http::StatusCode;
use ruma::{ID_MAX_BYTES, OwnedServerName, OwnedUserId, UserId, api::error::ErrorCode};
use tokio::sync::broadcast;
use wade_appservices::Appservices;
use wade_graph::Membership;
use wade_http::{MatrixError, Result};
use wade_store::{
    Batch, Store,
    accounts::{Account, NOTICES_LOCALPART},
};

use crate::{
    passwords::Passwords,
    tokens::{hash, now},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    User,
    Admin,
}

/// The password that a user has shown that they know, by its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PasswordProof(String);

impl PasswordProof {
    /// Changes with the password, and is of no use in guessing it, since it hides the salt too.
    pub fn digest(&self) -> String {
        hex::encode(crate::tokens::hash(&self.0).0)
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Accounts {
    server_name: OwnedServerName,
    store: Store,
    passwords: Arc<Passwords>,
    min_password_length: usize,
    appservices: Appservices,
    newcomers: broadcast::Sender<OwnedUserId>,
}

impl Accounts {
    /// `pepper` is what Synapse added to the passwords whose hashes were imported from it.
    pub fn new(
        server_name: OwnedServerName,
        store: Store,
        appservices: Appservices,
        pepper: String,
        min_password_length: usize,
    ) -> Self {
        let newcomers = broadcast::Sender::new(1024);
        Self {
            server_name,
            store,
            appservices,
            passwords: Passwords::new(pepper).into(),
            min_password_length,
            newcomers,
        }
    }

    /// No password is set without this. Ask before a challenge too, so that nobody passes one in vain.
    pub fn check_new_password(&self, password: &str) -> Result<()> {
        let least = self.min_password_length;
        if password.chars().count() >= least {
            return Ok(());
        }
        let why = format!("A password needs at least {least} characters");
        Err(MatrixError::bad_request(ErrorCode::WeakPassword, why))
    }

    async fn hash_new(&self, password: String) -> Result<String> {
        self.check_new_password(&password)?;
        self.passwords.hash(password).await
    }

    /// The accounts that are made from now on, in whichever way, but for those that a bridge makes.
    /// While anybody listens, each is also among [`Store::new_users`] until the listener removes it.
    pub fn newcomers(&self) -> broadcast::Receiver<OwnedUserId> {
        self.newcomers.subscribe()
    }

    /// The user ID that `username` would get, if it is valid, free and not reserved.
    pub async fn available(&self, username: &str) -> Result<OwnedUserId> {
        let user_id =
            UserId::parse(format!("@{}:{}", username.to_ascii_lowercase(), self.server_name))
                .ok()
                .filter(|id| id.server_name() == self.server_name && id.validate_strict().is_ok())
                .filter(|id| id.as_str().len() <= ID_MAX_BYTES)
                .ok_or_else(|| {
                    let message = "A username is short, and has only a-z, 0-9 and = _ - . / +";
                    MatrixError::bad_request(ErrorCode::InvalidUsername, message)
                })?;
        check_not_reserved(&user_id)?;
        self.appservices.check_may_register(None, &user_id)?;
        let id = user_id.clone();
        let namesakes = self.store.read(move |store| store.namesakes(&id)).await?;
        if namesakes.is_empty() { Ok(user_id) } else { Err(user_in_use()) }
    }

    /// [`Self::available`] for somebody who picks their own name. One from before a
    /// lost disk comes with its memberships and power, so it takes an admin's word.
    pub async fn available_to_anyone(&self, username: &str) -> Result<OwnedUserId> {
        let user_id = self.available(username).await?;
        let id = user_id.clone();
        let was_lost = move |store: &Store| -> Result<bool> {
            Ok(store.time_since_restore()?.is_some()
                && (store.lost_name(&id)?.is_some()
                    || store
                        .memberships(&id)?
                        .iter()
                        .any(|it| it.membership != Membership::Invite)))
        };
        if self.store.read(was_lost).await? {
            let why =
                "That name belongs to an account that was lost. Its owner can ask an admin for it";
            return Err(MatrixError::bad_request(ErrorCode::UserInUse, why));
        }
        self.check_registration_is_open().await?;
        Ok(user_id)
    }

    /// It is closed after a loss that left no list of names, since any may be that of a lost account.
    pub async fn check_registration_is_open(&self) -> Result<()> {
        if self.store.read(Store::is_registration_closed).await? {
            return Err(MatrixError::forbidden(
                "Registration is closed, since the list of accounts was lost. An admin can give you \
                 a name, or open it again",
            ));
        }
        Ok(())
    }

    /// Lets anybody pick a name again, after a loss that left no list of them.
    pub async fn open_registration(&self) -> Result<()> {
        let mut batch = Batch::default();
        batch.set_registration_closed(false);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Without a password, the account is reachable only through the session it starts with.
    pub async fn create(
        &self,
        user_id: &UserId,
        password: Option<String>,
        role: Role,
    ) -> Result<()> {
        self.create_in(Batch::default(), user_id, password, role).await
    }

    /// Spends `token` in the same commit, so that it makes one admin however many try at once.
    pub async fn create_admin(
        &self,
        user_id: &UserId,
        password: Option<String>,
        token: &str,
    ) -> Result<()> {
        let mut batch = Batch::default();
        batch.spend_admin_token(hash(token));
        self.create_in(batch, user_id, password, Role::Admin).await
    }

    /// An account without a password, made in one commit with its `link` to a provider of single sign-on.
    pub async fn create_linked(
        &self,
        mut link: Batch,
        user_id: &UserId,
        displayname: Option<String>,
    ) -> Result<()> {
        let account = Account { password_hash: None, is_admin: false, is_deactivated: false };
        link.add_account(user_id, account, displayname.as_deref().unwrap_or(user_id.localpart()));
        self.commit_newcomer(link, user_id, Role::User).await
    }

    pub async fn is_admin_token_spent(&self, token: &str) -> Result<bool> {
        let token = hash(token);
        Ok(self.store.read(move |store| store.is_admin_token_spent(token)).await?)
    }

    pub(crate) async fn create_in(
        &self,
        mut batch: Batch,
        user_id: &UserId,
        password: Option<String>,
        role: Role,
    ) -> Result<()> {
        let password_hash = match password {
            Some(password) => Some(self.hash_new(password).await?),
            None => None,
        };
        let account =
            Account { password_hash, is_admin: role == Role::Admin, is_deactivated: false };
        batch.add_account(user_id, account, user_id.localpart());
        self.commit_newcomer(batch, user_id, role).await
    }

    /// An account that an application service registers. It is no newcomer.
    pub async fn create_for_appservice(&self, user_id: &UserId) -> Result<()> {
        check_not_reserved(user_id)?;
        // A name that is reserved for it was nobody else's.
        if self.appservices.check_may_register(None, user_id).is_ok() {
            self.check_registration_is_open().await?;
        }
        let account = Account { password_hash: None, is_admin: false, is_deactivated: false };
        let mut batch = Batch::default();
        batch.add_account(user_id, account, user_id.localpart());
        self.commit_new_account(batch, user_id, Role::User).await
    }

    async fn commit_newcomer(&self, mut batch: Batch, user: &UserId, role: Role) -> Result<()> {
        if self.newcomers.receiver_count() > 0 {
            batch.add_new_user(user);
        }
        self.commit_new_account(batch, user, role).await?;
        self.newcomers.send(user.to_owned()).ok();
        Ok(())
    }

    async fn commit_new_account(&self, mut batch: Batch, user: &UserId, role: Role) -> Result<()> {
        batch.set_created(user, now());
        let id = user.to_owned();
        let restrict =
            move |store: &Store| store.restrict_like_lost_account(&id, &mut batch).map(|()| batch);
        let batch = self.store.read(restrict).await?;
        match self.store.commit(batch).await {
            Ok(_) => {
                tracing::info!(%user, ?role, "registered");
                Ok(())
            }
            Err(wade_store::Error::Conflict) => Err(user_in_use()),
            Err(error) => Err(error.into()),
        }
    }

    /// The local user meant by a localpart or a whole user ID, in either case of letters.
    pub fn identify(&self, name: &str) -> Option<OwnedUserId> {
        let suffix = format!(":{}", self.server_name);
        let localpart =
            name.strip_prefix('@').and_then(|id| id.strip_suffix(&suffix)).unwrap_or(name);
        UserId::parse(format!("@{}{suffix}", localpart.to_ascii_lowercase()))
            .ok()
            .filter(|id| id.as_str().len() <= ID_MAX_BYTES)
    }

    /// [`Self::identify`] for a login with a password. An imported account may have capitals in its
    /// ID, and is meant if `name` is spelled exactly so, or if no other account has such a name.
    /// An email address stands for its owner.
    pub async fn identify_with_password(&self, name: &str) -> Result<Option<OwnedUserId>> {
        if name.contains('@') && !name.starts_with('@') {
            let address = name.trim().to_lowercase();
            if let Some((owner, _)) =
                self.store.read(move |store| store.owner_of_email(&address)).await?
            {
                return Ok(Some(owner));
            }
        }
        let Some(lowercase) = self.identify(name) else { return Ok(None) };
        let id = lowercase.clone();
        let namesakes = self.store.read(move |store| store.namesakes(&id)).await?;
        let mut users = Vec::from_iter(namesakes.into_iter().filter(|it| it.1).map(|it| it.0));
        if users.len() > 1 {
            users.retain(|user| user == name || user.localpart() == name);
        }
        Ok(Some(users.pop().unwrap_or(lowercase)))
    }

    /// `None` if the password is wrong.
    pub async fn prove(&self, user_id: &UserId, password: String) -> Result<Option<PasswordProof>> {
        let hash = self.find_active(user_id).await?.and_then(|account| account.password_hash);
        let matches = self.passwords.matches(password, hash.clone()).await?;
        Ok(hash.filter(|_| matches).map(PasswordProof))
    }

    /// Refuses an account into which nobody may log in.
    pub async fn require_active(&self, user_id: &UserId) -> Result<()> {
        self.find_active(user_id).await?;
        self.require_unlocked(user_id).await
    }

    pub async fn require_unlocked(&self, user_id: &UserId) -> Result<()> {
        let user_id = user_id.to_owned();
        refuse_if_locked(self.store.read(move |store| store.is_locked(&user_id)).await?)
    }

    pub async fn has_password(&self, user_id: &UserId) -> Result<bool> {
        Ok(self.find(user_id).await?.is_some_and(|account| account.password_hash.is_some()))
    }

    /// For a user who proves themselves in another way.
    pub async fn current_password(&self, user_id: &UserId) -> Result<Option<PasswordProof>> {
        Ok(self.find(user_id).await?.and_then(|account| account.password_hash).map(PasswordProof))
    }

    /// The change is for [`Sessions::end_with`](crate::Sessions::end_with) to commit.
    pub async fn password_change(&self, user_id: &UserId, password: String) -> Result<Batch> {
        let mut batch = Batch::default();
        let hash = self.hash_new(password).await?;
        batch.set_password_hash(user_id, hash);
        // A thief's would otherwise be sent up to a day after they have been locked out.
        batch.drop_events_scheduled_by(user_id);
        Ok(batch)
    }

    /// Ends all future logins, once [`Sessions::end_with`](crate::Sessions::end_with) has committed it.
    pub fn deactivation(&self, user_id: &UserId) -> Batch {
        let mut batch = Batch::default();
        batch.deactivate_account(user_id);
        batch
    }

    /// The account has no password until it is given one.
    pub async fn reactivate(&self, user_id: &UserId) -> Result<()> {
        let mut batch = Batch::default();
        batch.reactivate_account(user_id);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    pub async fn set_role(&self, user_id: &UserId, role: Role) -> Result<()> {
        let mut batch = Batch::default();
        batch.set_admin(user_id, role == Role::Admin);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    pub async fn role(&self, user_id: &UserId) -> Result<Role> {
        let is_admin = self.find(user_id).await?.is_some_and(|account| account.is_admin);
        Ok(if is_admin { Role::Admin } else { Role::User })
    }

    async fn find_active(&self, user_id: &UserId) -> Result<Option<Account>> {
        let account = self.find(user_id).await?;
        if account.as_ref().is_some_and(|account| account.is_deactivated) {
            let why = "The account has been deactivated";
            return Err(MatrixError::new(StatusCode::FORBIDDEN, ErrorCode::UserDeactivated, why));
        }
        Ok(account)
    }

    /// Fails if there is no such account, or it is deactivated.
    pub async fn is_suspended(&self, user_id: &UserId) -> Result<bool> {
        let user_id = user_id.to_owned();
        let is_suspended = self.store.read(move |store| store.is_suspended(&user_id)).await?;
        is_suspended.ok_or_else(|| MatrixError::forbidden("That user is not registered"))
    }

    async fn find(&self, user_id: &UserId) -> Result<Option<Account>> {
        let user_id = user_id.to_owned();
        Ok(self.store.read(move |store| store.account(&user_id)).await?)
    }
}

/// The client keeps its session, which works again once the lock is lifted.
pub(crate) fn refuse_if_locked(is_locked: bool) -> Result<()> {
    if is_locked {
        let refusal = MatrixError::new(
            StatusCode::UNAUTHORIZED,
            ErrorCode::UserLocked,
            "Your account is locked",
        );
        return Err(refusal.with_field("soft_logout", true));
    }
    Ok(())
}

fn check_not_reserved(user_id: &UserId) -> Result<()> {
    if user_id.localpart() == NOTICES_LOCALPART {
        return Err(MatrixError::bad_request(ErrorCode::Exclusive, "That name is reserved"));
    }
    Ok(())
}

fn user_in_use() -> MatrixError {
    MatrixError::bad_request(ErrorCode::UserInUse, "That username is taken")
}
