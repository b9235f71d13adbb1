//! The task that tells rooms and servers of changes to our users' device lists.
//!
//! It keeps no list of work. What is owed follows from the stored versions: of each list, of its
//! last announcement, and of what each server was told. So it can look again at any time, and does
//! after a change, a restart, a server's entry into a room, and the end of partial state.
//!
//! Those versions can be lost with a disk. So at the first sign of such a loss every list is announced
//! again, and from then on so are the lists of the members that each room turns out to have. Our clients are
//! told to fetch the other members' lists, since we may have acknowledged an update and lost it.
//! An old disk need give no sign, so after every start the servers that follow a list are asked to
//! fetch it afresh.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};
use wade_edus::{Durable, EduQueue};
use wade_graph::{Graph, Membership, Prefix};
use wade_http::{MatrixError, Result};
use wade_rooms::{Destinations, Room, Rooms, View};
use wade_store::{Batch, Store, encryption::Reader};

use super::{
    changes::present_users,
    recipients::{Reach, recipients},
    tracking::{joined_rooms, may_be_tracked, rooms_with},
    updates::{NO_SUCH_DEVICE, device_update, no_such_device, signing_update},
};

/// The pause after the store has failed.
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// Their changes share a commit. With one each, announcements fall minutes behind when thousands log in.
const USERS_AT_ONCE: usize = 32;

/// Keeps the reminders after a start from crowding out room keys.
const PAUSE_PER_REMINDER: Duration = Duration::from_millis(10);

/// While a room is being joined, plain peers get only what Synapse would send (ruling 10, open as
/// Synapse does). So after a start in mid-resync the reminders wait this long.
const WAIT_AFTER_PARTIAL_START: Duration = Duration::from_secs(30);

/// Why a user's list is looked at.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    Change,
    /// We may have lost a change, and the record of who holds a copy.
    Loss,
    /// It changed while we did not know all the servers in one of the user's rooms.
    FullState,
    /// A server that holds an old copy may be in one of the user's rooms.
    StaleReader,
    /// A server in one of the user's rooms may have fetched the list as a stranger, unrecorded.
    UnknownReaders,
}

#[derive(Clone)]
pub(super) struct Announcer {
    store: Store,
    rooms: Rooms,
    edus: EduQueue,
}

/// What a room was like when it was last looked at.
#[derive(Clone)]
struct Seen {
    destinations: Destinations,
    is_partial: bool,
    local_members: u32,
}

impl Seen {
    fn of(room: &Room) -> Self {
        let status = room.status();
        let (is_partial, local_members) = (status.state.is_partial(), status.local_members);
        Self { destinations: status.destinations, is_partial, local_members }
    }

    /// Whether the room may have members of ours, or servers to tell of them, that it had not `before`.
    fn may_have_more_of_ours(&self, before: &Self) -> bool {
        self.local_members > before.local_members || before.is_partial && !self.is_partial
    }
}

impl Announcer {
    pub(super) fn new(store: Store, rooms: Rooms, edus: EduQueue) -> Self {
        Self { store, rooms, edus }
    }

    pub(super) async fn run(self, changed: Arc<Notify>) {
        let follow = async {
            while let Err(error) = self.follow(&changed).await {
                tracing::warn!(%error, "changes to device lists cannot be announced for now");
                sleep(RETRY_AFTER).await;
            }
        };
        let mut rooms = self.rooms.all();
        let refresh = async {
            loop {
                match self.have_lists_fetched_afresh(&rooms).await {
                    Ok(unread) if unread.is_empty() => break,
                    Ok(unread) => rooms = unread,
                    Err(error) => {
                        tracing::warn!(%error, "peers cannot be asked to fetch our device lists for now")
                    }
                }
                sleep(RETRY_AFTER).await;
            }
        };
        tokio::join!(follow, refresh);
    }

    /// Tells the servers of `rooms` that their copies of our members' lists may be wrong. Gives the
    /// rooms that could not be read.
    async fn have_lists_fetched_afresh(&self, rooms: &[Room]) -> Result<Vec<Room>> {
        let is_joining = rooms.iter().map(Seen::of).any(|it| it.is_partial && it.local_members > 0);
        let (mut users, mut unread) = (BTreeSet::new(), Vec::new());
        for room in rooms {
            match room.read(members_whose_lists_may_be_wrong).await {
                Ok(members) => users.extend(members),
                Err(error) => {
                    tracing::warn!(room = %room.id(), %error, "its members cannot be read");
                    unread.push(room.clone());
                }
            }
        }
        if is_joining {
            sleep(WAIT_AFTER_PARTIAL_START).await;
        }
        for user in users {
            let (rooms, owner) = (self.rooms.clone(), user.clone());
            let prepare = move |store: &Store| -> Result<Vec<_>> {
                let rooms = joined_rooms(store, &rooms, &owner)?;
                let servers = recipients(&rooms, &HashMap::new(), 0, Reach::Everyone);
                let device = (&*owner, NO_SUCH_DEVICE.into());
                servers.iter().map(|server| no_such_device(store, server, device)).collect()
            };
            let edus = self.store.read(prepare).await?;
            if !edus.is_empty() {
                let pause = PAUSE_PER_REMINDER * edus.len() as u32;
                self.edus.commit(Batch::default(), &user, edus).await?;
                sleep(pause).await;
            }
        }
        Ok(unread)
    }

    /// Goes on until the store fails.
    async fn follow(&self, changed: &Notify) -> Result<()> {
        let seen = self.rooms.all().into_iter().map(|room| (room.id().to_owned(), Seen::of(&room)));
        let mut seen: HashMap<OwnedRoomId, Seen> = seen.collect();
        for user in self.store.read(Store::users_with_stale_readers).await? {
            self.announce(user, Occasion::StaleReader).await?;
        }
        for user in self.store.read(Store::users_with_unrecorded_readers).await? {
            self.announce(user, Occasion::UnknownReaders).await?;
        }
        changed.notify_one();
        // `wade restore` ran in another process.
        if self.rooms.all().iter().any(|room| room.status().catching_up.is_some()) {
            self.store.suspect_loss();
        }
        let (mut has_renewed, mut failed, mut retry_at) = (false, BTreeMap::new(), Instant::now());
        // The rooms whose clients have yet to be told of a loss.
        let mut untold = BTreeSet::new();
        loop {
            let mut due = BTreeMap::new();
            tokio::select! {
                biased;
                () = changed.notified() => self.announce_changes().await?,
                () = self.store.suspected_loss(), if !has_renewed => {
                    self.renew_all().await?;
                    // As if each were new, so that its members' lists are announced.
                    seen.clear();
                    due.extend(self.rooms.all().into_iter().map(|room| (room.id().to_owned(), room)));
                    untold.extend(due.keys().cloned());
                    has_renewed = true;
                    changed.notify_one();
                }
                rooms = self.rooms.awaiting_device_lists() => {
                    due.extend(rooms.into_iter().map(|room| (room.id().to_owned(), room)));
                }
                () = sleep_until(retry_at), if !failed.is_empty() => {
                    (due, retry_at) = (mem::take(&mut failed), Instant::now() + RETRY_AFTER);
                }
            }
            for (id, room) in due {
                let (before, now) = (seen.get(&id), Seen::of(&room));
                let followed = async {
                    if untold.contains(&id) {
                        let batch = room.read(report_remote_members).await?;
                        if !batch.is_empty() {
                            self.store.commit(batch).await?;
                        }
                        untold.remove(&id);
                    }
                    self.follow_room(&room, before, &now).await?;
                    if has_renewed && before.is_none_or(|it| now.may_have_more_of_ours(it)) {
                        self.announce_members(&room).await?;
                    }
                    Ok::<_, MatrixError>(())
                };
                // A room that cannot be read must not stop the others.
                match followed.await {
                    Ok(()) => drop(seen.insert(id, now)),
                    Err(error) => {
                        tracing::warn!(room = %id, %error, "device lists wait for a room");
                        failed.insert(id, room);
                    }
                }
            }
        }
    }

    async fn announce_changes(&self) -> Result<()> {
        let users = self.store.read(Store::unannounced_device_lists).await?;
        for users in users.chunks(USERS_AT_ONCE) {
            let each = users.iter().map(|user| self.announce(user.clone(), Occasion::Change));
            // None is dropped for another's failure, since its commit would go unreported.
            join_all(each).await.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    async fn follow_room(&self, room: &Room, before: Option<&Seen>, now: &Seen) -> Result<()> {
        // To a user who has just joined, all its servers are new. One may have taken the join and
        // fetched their list while we had not yet stored it.
        let newcomers = match before.filter(|before| now.local_members <= before.local_members) {
            None => Vec::from_iter(now.destinations.servers().cloned()),
            Some(Seen { destinations: before, .. }) => {
                let changed = now.destinations.changed_since(before);
                changed
                    .filter(|it| now.destinations.contains(it) && !before.contains(it))
                    .cloned()
                    .collect()
            }
        };
        let has_newcomers = !newcomers.is_empty();
        for user in self.stale_at(newcomers).await? {
            self.announce(user, Occasion::StaleReader).await?;
        }
        if has_newcomers {
            let store = self.store.clone();
            for user in room.read(move |view| with_unknown_readers(&store, view)).await? {
                self.announce(user, Occasion::UnknownReaders).await?;
            }
        }
        if before.is_none_or(|before| before.is_partial) && !now.is_partial {
            let store = self.store.clone();
            for user in room.read(move |view| changed_since_joining(&store, view)).await? {
                self.announce(user, Occasion::FullState).await?;
            }
        }
        Ok(())
    }

    async fn renew_all(&self) -> Result<()> {
        tracing::warn!("the database may have lost changes to devices, so all are announced again");
        let mut batch = Batch::default();
        batch.renew_device_lists();
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Tells those of a room's servers that have not been told of our members' lists. A member whose
    /// account was lost has no list here, and peers must hear that too.
    async fn announce_members(&self, room: &Room) -> Result<()> {
        let store = self.store.clone();
        let (untold, batch) = room.read(move |view| untold_members(&store, view)).await?;
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        for user in untold {
            self.announce(user, Occasion::Loss).await?;
        }
        Ok(())
    }

    /// A server may have been in a room for some time, holding a copy, before we learned of it.
    async fn stale_at(&self, newcomers: Vec<OwnedServerName>) -> Result<BTreeSet<OwnedUserId>> {
        if newcomers.is_empty() {
            return Ok(BTreeSet::new());
        }
        let stale = move |store: &Store| {
            newcomers.iter().map(|it| store.users_stale_at(it)).collect::<Result<Vec<_>, _>>()
        };
        Ok(self.store.read(stale).await?.into_iter().flatten().collect())
    }

    async fn announce(&self, user: OwnedUserId, occasion: Occasion) -> Result<()> {
        let (announcer, sender) = (self.clone(), user.clone());
        let (batch, edus) = match self.store.read(move |_| announcer.prepare(&user, occasion)).await
        {
            // An imported key may be unfit to send. That list stays unannounced, and no other does.
            Err(error) if error.status().is_client_error() => {
                tracing::warn!(user = %sender, %error, "a device list cannot be announced");
                return Ok(());
            }
            prepared => prepared?,
        };
        if !batch.is_empty() {
            self.edus.commit(batch, &sender, edus).await?;
        }
        Ok(())
    }

    /// The version is read before the rooms. Whoever enters a room later fetches the new list.
    fn prepare(&self, user: &UserId, occasion: Occasion) -> Result<(Batch, Vec<Durable>)> {
        let (latest, mut batch) = (self.store.device_list_version(user)?, Batch::default());
        let rooms = rooms_with(&self.store, &self.rooms, user)?;
        if matches!(occasion, Occasion::Change | Occasion::Loss) {
            batch.set_device_list_announced(user, latest.version);
            for view in rooms.iter().map(Room::view) {
                if may_be_tracked(&view) {
                    batch.report_device_list_to_room(view.id(), user);
                }
            }
        }
        let reach = match occasion {
            Occasion::StaleReader => Reach::Readers,
            Occasion::Loss => Reach::AllThatMayHaveAsked,
            _ => Reach::Everyone,
        };
        let readers = self.store.device_list_readers(user)?;
        let (device_update, signing_update) =
            (device_update(&self.store, user, &latest)?, signing_update(&self.store, user)?);
        let mut edus = Vec::new();
        for server in recipients(&rooms, &readers, latest.version, reach) {
            let lacks_signing_keys =
                readers.get(&server).map_or(0, |it| it.version) < latest.signing_version;
            let signing_update = signing_update.as_ref().filter(|_| lacks_signing_keys);
            for (what, edu) in
                [("devices", device_update.as_ref()), ("signing keys", signing_update)]
            {
                let (destination, subject) = (server.clone(), Some(format!("{what} of {user}")));
                edus.extend(edu.cloned().map(|edu| Durable { destination, subject, edu }));
            }
            let told = Reader { version: latest.version, has_asked: false, is_stranger: false };
            batch.set_device_list_reader(user, &server, told);
        }
        Ok((batch, edus))
    }
}

/// Has our clients in a room fetch the devices of its members on other servers again.
fn report_remote_members(view: &View) -> wade_rooms::Result<Batch> {
    let (status, mut batch) = (view.status(), Batch::default());
    if status.local_members > 0 && may_be_tracked(view) {
        let users = present_users(view, status.state)?;
        for user in users.iter().filter(|user| user.server_name() != status.us) {
            batch.report_device_list_to_room(view.id(), user);
        }
    }
    Ok(batch)
}

/// Our members of a room, if it has a server that has not heard of their lists as they are.
/// The batch gives a list to those who have none.
fn untold_members(store: &Store, view: &View) -> Result<(Vec<OwnedUserId>, Batch)> {
    let (status, mut untold, mut batch) = (view.status(), Vec::new(), Batch::default());
    for user in our_members(view)? {
        let (version, readers) =
            (store.device_list_version(&user)?.version, store.device_list_readers(&user)?);
        let is_told = |server| readers.get(server).is_some_and(|it| it.version >= version.max(1));
        if !status.destinations.servers().all(is_told) {
            if version == 0 {
                // An announcement must name a device, and this one is said to be deleted.
                batch.change_device_list(&user, Some("LOST".into()));
            }
            untold.push(user);
        }
    }
    Ok((untold, batch))
}

/// Our members of a room, if other servers follow their devices and our disk may be an old one. It is not
/// if a standby has taken over.
fn members_whose_lists_may_be_wrong(view: &View) -> Result<Vec<OwnedUserId>> {
    let is_in_doubt = view.status().destinations.servers().next().is_some()
        && !view.store().is_checked(view.id())?
        && may_be_tracked(view);
    if is_in_doubt { our_members(view) } else { Ok(Vec::new()) }
}

fn our_members(view: &View) -> Result<Vec<OwnedUserId>> {
    let mut users = Vec::new();
    for member in view.status().state.known().entries(view, Prefix::server(&view.status().us)) {
        let member = member?;
        if member.membership == Some(Membership::Join) {
            users.extend(view.event(member.event)?.target().map(UserId::to_owned));
        }
    }
    Ok(users)
}

/// Our users in a room whose lists more strangers have fetched than we have recorded.
fn with_unknown_readers(store: &Store, view: &View) -> Result<Vec<OwnedUserId>> {
    let mut users = Vec::new();
    for user in store.users_with_unrecorded_readers()? {
        if view.is_listed_as_joined(&user)? {
            users.push(user);
        }
    }
    Ok(users)
}

/// Our users in a room whose devices have changed since they joined it.
fn changed_since_joining(store: &Store, view: &View) -> Result<Vec<OwnedUserId>> {
    let mut users = Vec::new();
    for user in our_members(view)? {
        if let Some(record) = view.membership(&user)?
            && record.membership == Membership::Join
            && record.position < store.device_list_version(&user)?.position
        {
            users.push(user);
        }
    }
    Ok(users)
}
