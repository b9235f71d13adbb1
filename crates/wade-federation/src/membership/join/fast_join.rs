//! The joiner's side of an [express](wade_protocol::fast_join) `make_join`.

use std::time::Duration;

use futures_util::FutureExt;
use ruma::{OwnedServerName, ServerName, api::federation::membership::prepare_join_event};
use tokio::{task::JoinHandle, time};
use wade_graph::RoomVersion;
use wade_keys::{Need, Witnesses};
use wade_net::Limits;
use wade_protocol::{
    Extended, Extension,
    fast_join::{MAX_LISTED, Offer, Outlook, PREFERENCE},
};

use super::feed::Feed;
use crate::membership::{
    Remote,
    handshake::{Signed, Wish},
};

/// The resident, and those that are first asked for keys or may have to take its place.
const GREETED: usize = 3;

/// After this long, the join's own search for keys takes over.
const KEY_PATIENCE: Duration = Duration::from_millis(1200);

/// What has been started on a Wade resident's word, before it has taken the join.
pub(super) struct Headway {
    /// Ends when the keys for the answer are here.
    pub(super) keys: JoinHandle<()>,
    pub(super) feed: Feed,
}

impl Remote {
    /// Their keys are needed anyway. Asking now opens connections, and shows who is up.
    pub(super) fn greet(&self, via: &[OwnedServerName]) {
        self.retrieval.keys.meet(via.iter().take(GREETED));
    }

    pub(super) async fn make_join(
        &self,
        wish: &Wish,
        server: &ServerName,
    ) -> Result<Offer, wade_net::Error> {
        let mut request =
            prepare_join_event::v1::Request::new(wish.room.clone(), wish.user.clone());
        request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
        let is_express = self.retrieval.keys.announces(Extension::Express);
        let request =
            Extended { request, parameter: None, preference: is_express.then_some(PREFERENCE) };
        let answer = self.retrieval.transport.send_raw(server, request, Limits::default()).await?;
        let offer = serde_json::from_slice::<Offer>(answer.body());
        let offer = offer.map_err(wade_net::Error::bad_answer)?;
        Ok(Offer { outlook: offer.outlook.filter(|_| is_express), ..offer })
    }

    pub(super) fn look_ahead(&self, join: &mut Signed, via: &[OwnedServerName]) -> Option<Headway> {
        let Outlook { signers, moderators, speakers } = join.outlook.take()?;
        let room = join.event.room_id();
        // Then the room has its own witnesses, and everybody pushes to us already.
        if self.rooms.get(room).is_some_and(|room| room.status().local_members > 0) {
            return None;
        }
        let chosen = [&join.server].into_iter().chain(via).cloned();
        let witnesses = Witnesses::new(room, chosen, moderators);
        let needs = signers.iter().take(MAX_LISTED);
        let needs =
            needs.map(|(server, ids, at)| Need::new(server, ids.iter().map(|id| &**id), *at));
        let (keys, needs, among) =
            (self.retrieval.keys.clone(), needs.collect(), witnesses.clone());
        let search = tokio::spawn(async move {
            let speakers = async { keys.meet(speakers.iter().take(MAX_LISTED)) };
            tokio::join!(biased; keys.fetch_in_haste(needs, &among), speakers)
        });
        let keys = tokio::spawn(time::timeout(KEY_PATIENCE, search).map(drop));
        Some(Headway { keys, feed: Feed::open(self.retrieval.clone(), join.clone(), witnesses) })
    }
}
