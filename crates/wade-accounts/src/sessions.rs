//! Devices, each of which is one session: it exists from a login until its logout.

use std::{collections::HashMap, sync::Arc, time::Duration};

use http::StatusCode;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{DeviceId, ID_MAX_BYTES, OwnedDeviceId, OwnedUserId, UserId, api::error::ErrorCode};
use wade_encryption::DeviceLists;
use wade_http::{MatrixError, Result};
use wade_limits::{Address, users};
use wade_store::{
    Batch, Store,
    devices::{Device, TokenFamily, TokenHash},
};
use wade_tasks::spawn;

use crate::{
    accounts::refuse_if_locked,
    tokens::{Tokens, family, hash, now},
};

/// More than the devices that a large server has online.
const TOKENS_KEPT: usize = 20_000;
/// How stale a device's time and address of last use may be. Each update is a commit.
const LAST_SEEN_PRECISION: Duration = Duration::from_mins(10);

/// What a client asks for when it logs in or registers.
#[derive(Debug, Default)]
pub struct NewSession {
    /// Naming a device that the user already has ends its earlier session, and keeps its keys.
    pub device_id: Option<OwnedDeviceId>,
    pub display_name: Option<String>,
    pub wants_refresh_token: bool,
    /// Where it connects from, unless a script logs in for it.
    pub address: Option<Address>,
    /// The ID of the application service whose token stands in for a password, if one does.
    pub appservice: Option<String>,
}

#[derive(Debug)]
pub struct Started {
    pub device_id: OwnedDeviceId,
    pub tokens: Tokens,
}

/// Whom an access token stands for.
#[derive(Clone, Debug)]
pub struct Authenticated {
    pub user_id: OwnedUserId,
    pub device_id: OwnedDeviceId,
    pub is_suspended: bool,
    /// From the rates of changes and invites.
    pub is_exempt: bool,
    is_locked: bool,
    token: TokenHash,
    login: Option<TokenHash>,
}

impl Authenticated {
    /// A locked account may only log out.
    pub fn require_unlocked(&self) -> Result<()> {
        refuse_if_locked(self.is_locked)
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Sessions {
    store: Store,
    device_lists: DeviceLists,
    /// That of an access token which comes with a refresh token.
    token_lifetime: Duration,
    recent: Arc<Mutex<Recent>>,
    unsaved: Arc<Mutex<HashMap<TokenHash, Unsaved>>>,
}

/// An access token that was given out on a full disk. It works only while its refresh token does,
/// with which the client also gets another after a restart.
#[derive(Clone, Copy)]
struct Unsaved {
    refresh: TokenHash,
    expiry: u64,
}

/// The tokens that were good when last looked up. A user's are forgotten whenever any of them ends.
struct Recent {
    devices: Cache<TokenHash, Device>,
    /// Counts the times, so that a look-up which began before one of them is not kept after it.
    forgotten: u64,
}

impl Sessions {
    pub fn new(store: Store, device_lists: DeviceLists, token_lifetime: Duration) -> Self {
        let recent = Recent { devices: Cache::new(TOKENS_KEPT), forgotten: 0 };
        Self {
            store,
            device_lists,
            token_lifetime,
            recent: Arc::new(recent.into()),
            unsaved: Arc::default(),
        }
    }

    /// For when sessions have been ended in the store by somebody else.
    pub fn forget_recent_tokens(&self) {
        let mut recent = self.recent.lock();
        recent.devices.clear();
        recent.forgotten += 1;
    }

    pub async fn start(&self, user: &UserId, new: NewSession) -> Result<Started> {
        let device_id = new.device_id.unwrap_or_else(DeviceId::new);
        let mut batch = Batch::default();
        let (owner, id) = (user.to_owned(), device_id.clone());
        let family = self.store.read(move |store| store.token_family(&owner, &id)).await?;
        if family.is_none() {
            check_device_id(&device_id)?;
            if self.devices(user).await?.len() >= users::DEVICES {
                let owner = user.to_owned();
                let oldest =
                    self.store.read(move |store| store.oldest_empty_device(&owner)).await?;
                let why = "You have too many devices. Remove one first";
                remove(&mut batch, user, &oldest.ok_or_else(|| MatrixError::forbidden(why))?);
            }
            batch.change_device_list(user, Some(&device_id));
        }
        let family = family.unwrap_or_else(|| TokenFamily(rand::random()));
        let tokens = Tokens::new(family, new.wants_refresh_token.then_some(self.token_lifetime));
        batch.log_in(
            user,
            &device_id,
            new.display_name.map(shortened),
            tokens.hashes(),
            now(),
            new.address.map(|address| address.to_string()),
        );
        if let Some(appservice) = &new.appservice {
            batch.add_appservice_session(user, &device_id, appservice);
        }
        self.commit(user, batch).await?;
        tracing::info!(%user, device = ?device_id, from = new.address.map(tracing::field::display), "logged in");
        Ok(Started { device_id, tokens })
    }

    /// The device that an access token stands for.
    pub async fn authenticate(&self, token: &str, address: Address) -> Result<Authenticated> {
        let (hash, now) = (hash(token), now());
        let Some(device) = self.find(hash).await? else { return Err(self.refusal(token).await?) };
        if device.token_expiry.is_some_and(|expiry| expiry <= now) {
            return Err(unknown_token(true));
        }
        let is_stale = now.abs_diff(device.last_seen) > LAST_SEEN_PRECISION.as_millis() as u64;
        if is_stale || device.has_unused_tokens {
            if let Some(mut known) = self.recent.lock().devices.get_mut(&hash) {
                (known.last_seen, known.has_unused_tokens) = (now, false);
            }
            let (store, mut batch) = (self.store.clone(), Batch::default());
            batch.see_device(hash, now, address.to_string());
            // A slow or full disk must not keep users from reading, so the commit is waited for
            // only if it ends a refresh token.
            let recording = spawn(async move { store.commit(batch).await });
            if device.has_unused_tokens {
                recording.await.ok();
            }
        }
        let Device { user_id, device_id, is_suspended, is_exempt, is_locked, login, .. } = device;
        Ok(Authenticated {
            user_id,
            device_id,
            is_suspended,
            is_exempt,
            is_locked,
            token: hash,
            login,
        })
    }

    /// `session` as it is now, unless its device has been logged out. Its token may have been
    /// refreshed meanwhile, and a client that was refused for that would log out.
    pub async fn confirm(&self, session: Authenticated) -> Result<Authenticated> {
        let device = match self.find(session.token).await? {
            None => {
                let mut devices = self.devices(&session.user_id).await?.into_iter();
                let device = devices.find(|device| device.device_id == session.device_id);
                // A new login has ended the session, but the device keeps its keys.
                if device.as_ref().is_some_and(|device| device.login != session.login) {
                    return Err(unknown_token(true));
                }
                device
            }
            found => found,
        };
        let Device { is_suspended, is_exempt, is_locked, .. } =
            device.ok_or_else(|| unknown_token(false))?;
        Ok(Authenticated { is_suspended, is_exempt, is_locked, ..session })
    }

    /// Whether an application service has opened the device's session. It then has no admin's rights.
    pub async fn is_of_an_appservice(&self, user: &UserId, device: &DeviceId) -> Result<bool> {
        let (user, device) = (user.to_owned(), device.to_owned());
        Ok(self.store.read(move |store| store.is_appservice_session(&user, &device)).await?)
    }

    /// The answer to a token that does not work. Its successor may not have reached the client, or
    /// our disk may be older than it. A hard logout would cost a device that lives on its keys.
    async fn refusal(&self, token: &str) -> Result<MatrixError> {
        let (hash, family) = (hash(token), family(token));
        Ok(unknown_token(self.store.read(move |store| store.has_device_of(hash, family)).await?))
    }

    async fn find(&self, hash: TokenHash) -> Result<Option<Device>> {
        let (known, forgotten) = {
            let recent = self.recent.lock();
            (recent.devices.get(&hash).cloned(), recent.forgotten)
        };
        if known.is_some() {
            return Ok(known);
        }
        let unsaved = self.unsaved.lock().get(&hash).copied();
        if let Some(Unsaved { refresh, expiry }) = unsaved {
            let found = self.store.read(move |store| store.device_with_either_token(refresh));
            let Some((user, id)) = found.await? else { return Ok(None) };
            let device = self.devices(&user).await?.into_iter().find(|it| it.device_id == id);
            // Its use cannot be recorded.
            let (token_expiry, last_seen) = (Some(expiry), now());
            return Ok(device.map(|it| Device {
                token_expiry,
                last_seen,
                has_unused_tokens: false,
                ..it
            }));
        }
        let device = self.store.read(move |store| store.device_with_token(hash)).await?;
        let mut recent = self.recent.lock();
        if let Some(device) = device.clone().filter(|_| recent.forgotten == forgotten) {
            recent.devices.insert(hash, device);
        }
        Ok(device)
    }

    /// Replaces both tokens of the device that `refresh_token` belongs to.
    pub async fn refresh(&self, refresh_token: &str) -> Result<Tokens> {
        let used = hash(refresh_token);
        let owner = self.store.read(move |store| store.owner_of_refresh_token(used)).await?;
        let Some((user, device, family)) = owner else {
            return Err(self.refusal(refresh_token).await?);
        };
        let owner = user.clone();
        refuse_if_locked(self.store.read(move |store| store.is_locked(&owner)).await?)?;
        let (mut tokens, mut batch) =
            (Tokens::new(family, Some(self.token_lifetime)), Batch::default());
        batch.refresh_tokens(used, tokens.hashes());
        batch.note_refresh(&user, &device);
        match self.commit(&user, batch).await {
            // Reading must go on.
            Err(error) if error.status() == StatusCode::INSUFFICIENT_STORAGE => {
                tokens.refresh_token = Some((refresh_token.to_owned(), self.token_lifetime));
            }
            outcome => outcome?,
        }
        let (mut unsaved, hashes) = (self.unsaved.lock(), tokens.hashes());
        unsaved.retain(|_, it| it.refresh != used && it.expiry > now());
        if let Some((refresh, expiry)) = hashes.refresh.filter(|(refresh, _)| *refresh == used) {
            unsaved.insert(hashes.access, Unsaved { refresh, expiry });
        }
        Ok(tokens)
    }

    /// Logs out the device that has this access token or refresh token, if there is one.
    pub async fn revoke(&self, token: &str) -> Result<()> {
        let token = hash(token);
        let token = self.unsaved.lock().get(&token).map_or(token, |it| it.refresh);
        match self.store.read(move |store| store.device_with_either_token(token)).await? {
            Some((user, device)) => self.end(&user, |it| it == device).await,
            None => Ok(()),
        }
    }

    /// Those that were used most recently come first.
    pub async fn devices(&self, user: &UserId) -> Result<Vec<Device>> {
        let user = user.to_owned();
        Ok(self.store.read(move |store| store.devices(&user)).await?)
    }

    pub async fn device(&self, user: &UserId, id: &DeviceId) -> Result<Device> {
        let device = self.devices(user).await?.into_iter().find(|device| device.device_id == id);
        device.ok_or_else(|| MatrixError::not_found("No such device"))
    }

    pub async fn rename(&self, device: &Device, name: String) -> Result<()> {
        let (Device { user_id, device_id, .. }, mut batch) = (device, Batch::default());
        batch.rename_device(user_id, device_id, shortened(name));
        batch.change_device_list(user_id, Some(device_id));
        self.device_lists.commit(batch).await
    }

    /// Logs out and deletes those of a user's devices that are `chosen`.
    pub async fn end(&self, user: &UserId, chosen: impl Fn(&DeviceId) -> bool) -> Result<()> {
        self.end_once(Batch::default(), user, &chosen).await
    }

    /// Logs the user out in one commit with a change to the account, so that no crash leaves sessions
    /// which the change should have ended.
    pub async fn end_with(
        &self,
        mut change: Batch,
        user: &UserId,
        logout: Option<Logout<'_>>,
    ) -> Result<()> {
        let spared = match logout {
            None => return self.commit(user, change).await,
            Some(Logout::All) => None,
            Some(Logout::AllBut(device)) => Some(device),
        };
        change.note_logout_everywhere(user, spared);
        let chosen = |device: &DeviceId| Some(device) != spared;
        self.end_once(change, user, &chosen).await?;
        // Somebody may have logged in just before the change.
        self.end(user, chosen).await
    }

    async fn end_once(
        &self,
        mut batch: Batch,
        user: &UserId,
        chosen: &impl Fn(&DeviceId) -> bool,
    ) -> Result<()> {
        for device in self.devices(user).await?.iter().filter(|device| chosen(&device.device_id)) {
            remove(&mut batch, user, &device.device_id);
        }
        self.commit(user, batch).await
    }

    /// Commits a change that holds for all of the user's sessions at once. Even a commit that fails
    /// may have reached the disk.
    pub async fn commit(&self, user: &UserId, batch: Batch) -> Result<()> {
        let outcome = self.device_lists.commit(batch).await;
        let mut recent = self.recent.lock();
        recent.devices.retain(|_, device| device.user_id != user);
        recent.forgotten += 1;
        outcome
    }
}

/// Which of a user's devices a change logs out.
#[derive(Clone, Copy)]
pub enum Logout<'a> {
    All,
    AllBut(&'a DeviceId),
}

/// Other servers cannot address an empty ID, and `*` stands for all of a user's devices.
pub fn check_device_id(id: &DeviceId) -> Result<()> {
    if matches!(id.as_str(), "" | "*") || id.as_str().len() > ID_MAX_BYTES {
        return Err(MatrixError::invalid_param("That is not a valid device ID"));
    }
    Ok(())
}

fn remove(batch: &mut Batch, user: &UserId, device: &DeviceId) {
    batch.remove_device(user, device);
    batch.change_device_list(user, Some(device));
}

fn shortened(name: String) -> String {
    name.chars().take(ID_MAX_BYTES).collect()
}

/// After a soft logout, the client keeps its keys and may refresh its tokens.
fn unknown_token(is_soft_logout: bool) -> MatrixError {
    let why = if is_soft_logout { "The token has expired" } else { "Unknown token" };
    MatrixError::new(StatusCode::UNAUTHORIZED, ErrorCode::UnknownToken, why)
        .with_field("soft_logout", is_soft_logout)
}
