//! Making sure that a page of history was shared, before it is read on an estimate
//! (journal/bugs/a-long-history-hid-a-setting-that-lost.md).
//!
//! A peer withholds what was said under a stricter setting, unless one of our users was there. Where one
//! was, the peer is asked for states. So no page is estimated until we know where that is.

use tokio::time;
use wade_protocol::Extension;
use wade_resync::{failure::Result, peer_client::PeerClient};
use wade_rooms::{History, Room, View};
use wade_tasks::spawn;

use super::{
    Remote,
    backfill::{DEADLINE, is_denial},
};

impl Remote {
    /// Adds to `history` the states that show a stricter setting on its branches, and takes from it the
    /// messages that `source` cannot answer for.
    pub(super) async fn look_for_lost_settings(
        &self,
        source: &PeerClient,
        participation: u32,
        history: &mut History,
    ) -> Result<()> {
        self.learn_of_earlier_stays(&source.room).await?;
        let page = history.events.clone();
        let branches = source.room.read(move |view| view.branches_to_check(participation, &page));
        for event in branches.await? {
            match self.told.strict_state_before(source, &event, participation).await {
                Ok(state) => history.states.extend(state.map(|it| (event, Some(it)))),
                // A server that does not know the state has given us nothing on the strength of it.
                // But another may have given us what this one has not.
                Err(failure) if is_denial(&failure) => {
                    let History { events, withheld, not_to_pass, .. } = history;
                    let rest =
                        Vec::from_iter(not_to_pass.iter().skip_while(|id| !withheld.contains(id)));
                    events.retain(|id| !withheld.contains(id) && !rest.contains(&id));
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }

    /// Waits for full state, if the partial one may omit a former user of ours of whom we have no record.
    /// That costs far less than a state for each branch of a page.
    pub(super) async fn learn_of_earlier_stays(&self, room: &Room) -> wade_rooms::Result<()> {
        if self.knows_earlier_stays(room).await? {
            return Ok(());
        }
        let full = time::timeout(DEADLINE, room.full_state()).await;
        full.map(drop).map_err(|_| wade_rooms::Error::PartialState)
    }

    /// Asks now what the first page would have to ask once it has come.
    pub(super) fn ask_ahead_about_earlier_stays(&self, room: &Room) {
        let (remote, room) = (self.clone(), room.clone());
        spawn(async move { remote.knows_earlier_stays(&room).await });
    }

    async fn knows_earlier_stays(&self, room: &Room) -> wade_rooms::Result<bool> {
        let Some(resident) = room.status().resync.map(|it| it.resident) else { return Ok(true) };
        let keys = &self.peer_clients.keys;
        // A Wade resident omits none of our users.
        if keys.shares(&resident, Extension::Snapshots) {
            return Ok(true);
        }
        let has_no_past = room.read(View::has_an_unbroken_record).await?
            && (self.know_only_us.includes(&resident)
                || keys.knows_only_our_present_key(&resident).await);
        if has_no_past {
            self.know_only_us.insert(resident);
        }
        Ok(has_no_past)
    }
}
