//! Asking other servers about a room.

use std::sync::Arc;

use quick_cache::sync::Cache;
use ruma::{
    OwnedRoomId, OwnedServerName, RoomId, ServerName,
    api::federation::{
        discovery::get_server_version::v1 as get_version, space::get_hierarchy::v1 as get_hierarchy,
    },
};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::Instant;
use wade_limits::{
    directory::{SERVERS_ASKED, SILENCE_REMEMBERED, SILENT_SERVERS, SUMMARY_TIMEOUT},
    sizes,
};
use wade_net::{Error, Limits, WellFormed};
use wade_tasks::blocking;

use crate::{
    Asker, Directory, Hierarchy, Summary,
    children::{Child, Children},
    hierarchy::Parent,
    listed::Listed,
};

/// When each server last kept somebody waiting in vain. A space may have hundreds of rooms there.
#[derive(Clone)]
pub(crate) struct Silences(Arc<Cache<OwnedServerName, Instant>>);

impl Default for Silences {
    fn default() -> Self {
        Self(Cache::new(SILENT_SERVERS).into())
    }
}

impl Directory {
    /// What the first server to answer says of a room. Its children's own children are left out.
    pub(crate) async fn ask_about(
        &self,
        id: &RoomId,
        via: &[OwnedServerName],
        suggested_only: bool,
    ) -> Option<Hierarchy> {
        let mut asked: Vec<&ServerName> = Vec::new();
        for server in via.iter().map(AsRef::as_ref) {
            if server == self.server_name || asked.contains(&server) || self.is_silent(server) {
                continue;
            } else if asked.len() == SERVERS_ASKED {
                break;
            }
            asked.push(server);
            match self.ask(server, id, suggested_only).await {
                Ok(found) if found.room.summary.room.room_id == id => return Some(found),
                Ok(_) => tracing::debug!(%server, room = %id, "got the summary of another room"),
                Err(error) => tracing::debug!(%server, room = %id, %error, "got no summary"),
            }
        }
        None
    }

    /// `found`, if `asker` may preview it, or else what the server that has invited them says of the room.
    pub(crate) async fn previewable(
        &self,
        asker: &Asker,
        found: Option<Hierarchy>,
        suggested_only: bool,
    ) -> wade_http::Result<Option<Hierarchy>> {
        let Some(found) = found else { return Ok(None) };
        let summary = &found.room.summary;
        if self.may_preview(asker, summary).await? {
            return Ok(Some(found));
        }
        let id = &summary.room.room_id;
        let inviter = Vec::from_iter(self.outside_invite(asker, id).await?.map(|it| it.inviter));
        Ok(self.ask_about(id, &inviter, suggested_only).await)
    }

    async fn ask(
        &self,
        server: &ServerName,
        id: &RoomId,
        suggested_only: bool,
    ) -> Result<Hierarchy, Error> {
        let mut request = get_hierarchy::Request::new(id.to_owned());
        request.suggested_only = suggested_only;
        let limits = Limits { timeout: SUMMARY_TIMEOUT, ..Limits::up_to(sizes::SPACE_ANSWER) };
        let began = Instant::now();
        let answer = self.transport.send_for(server, request, limits).await;
        // A failure that comes soon costs little to meet again, and a restart is over by then.
        if matches!(answer, Err(Error::TimedOut | Error::Unreachable(_) | Error::Bare(_)))
            && began.elapsed() > SUMMARY_TIMEOUT / 8
        {
            self.silences.0.insert(server.to_owned(), Instant::now());
            // It may be slow about this room alone, and then its answer ends the silence.
            let limits = Limits { timeout: SUMMARY_TIMEOUT / 4, ..limits };
            self.transport
                .in_passing()
                .send_raw(server, get_version::Request::new(), limits)
                .await
                .ok();
        }
        let (answer, server) = (answer?, server.to_owned());
        let found = blocking(move || from_answer(answer, server, suggested_only)).await;
        found.map_err(Error::bad_answer)?.map_err(Error::bad_answer)
    }

    /// Any answer to any request ends a silence.
    fn is_silent(&self, server: &ServerName) -> bool {
        let age = self.silences.0.get(server).map(|since| since.elapsed());
        age.is_some_and(|age| {
            age < SILENCE_REMEMBERED && !self.transport.has_answered_within(server, age)
        })
    }
}

#[derive(Deserialize)]
struct Answer {
    room: Box<RawValue>,
    children: WellFormed<Listed>,
    inaccessible_children: WellFormed<OwnedRoomId>,
}

fn from_answer(
    answer: Answer,
    server: OwnedServerName,
    suggested_only: bool,
) -> serde_json::Result<Hierarchy> {
    #[derive(Deserialize)]
    struct Space {
        children_state: WellFormed<Child>,
        #[serde(default, rename = "org.riverbendcommons.children_omitted")]
        children_omitted: bool,
    }
    let space: Space = serde_json::from_str(answer.room.get())?;
    let told = |listed: Listed| Summary { told_by: Some(server.clone()), ..listed.into() };
    let summary = told(serde_json::from_str(answer.room.get())?);
    let mut children = Children::new(suggested_only);
    if summary.is_space() {
        space.children_state.0.into_iter().for_each(|child| children.add(child));
    }
    let mut room = Parent::new(summary, children);
    room.children_omitted |= space.children_omitted;
    Ok(Hierarchy {
        room,
        children: answer.children.0.into_iter().map(|it| Parent::childless(told(it))).collect(),
        inaccessible_children: answer.inaccessible_children.0,
    })
}
