//! What a server is told of a room when its user has joined.

use std::{
    collections::BTreeSet,
    io::{Cursor, Write},
    sync::Arc,
};

use ruma::{OwnedServerName, events::StateEventType};
use wade_graph::{Event, EventIndex, FullState, Prefix, Slot, escaping::Rewriter};
use wade_http::JsonStream;
use wade_protocol::{ExtensionMode, primer};
use wade_rooms::{Room, StateAccess, View};

use super::{
    Streams,
    gate::{Result, not_a_member},
    large_answer::{Interrupted, Length, write_events},
    state::{events_of, state_before},
};
use crate::primer::Primer;

/// How many members a client names a room after, when it has no name.
const HEROES: usize = 5;
/// How many of its own users' memberships a joining server is sent. The rest come with full state.
const MAX_OWN_MEMBERS: usize = 500;

/// The answer to `send_join`.
pub(super) struct Welcome {
    access: StateAccess,
    join: Arc<Event>,
    before: FullState,
}

impl Welcome {
    pub(super) async fn prepare(room: &Room, join: Arc<Event>) -> Result<Self> {
        room.read(|view| {
            let access = view.state_access_by_join(&join)?.ok_or_else(not_a_member)?;
            Ok(Self { access, before: state_before(view, join.index)?, join })
        })
        .await
    }

    pub(super) async fn in_full(self, streams: &Streams) -> wade_http::Result<JsonStream> {
        let joiner = self.join.sender().server_name();
        let turn = streams.turn(self.access.view().id(), joiner, Length::WholeState).await;
        let write = move |out: &mut dyn Write| {
            let state = events_of(self.access.view(), self.before)?;
            let chain =
                self.access.view().auth_chain(state.iter().copied().chain([self.join.index]))?;
            write!(out, r#"{{"members_omitted":false,"#)?;
            self.finish(out, chain, state.iter().copied())
        };
        Ok(turn.answer(write))
    }

    pub(super) async fn without_members(
        self,
        streams: &Streams,
        joiner_speaks: ExtensionMode,
        primer: Option<Arc<Primer>>,
    ) -> wade_http::Result<JsonStream> {
        let joiner = self.join.sender().server_name();
        let turn = streams.turn(self.access.view().id(), joiner, Length::Modest).await;
        let write = move |out: &mut dyn Write| {
            let Some(primer) = primer else { return self.write_essentials(out, joiner_speaks) };
            match gathered(|out| self.write_essentials(out, joiner_speaks)) {
                Some(answer) => Ok(serde_json::to_writer(out, &primer.shorten(&answer)?)?),
                None => self.write_essentials(out, joiner_speaks),
            }
        };
        Ok(turn.answer(write))
    }

    fn write_essentials(
        &self,
        out: &mut dyn Write,
        joiner_speaks: ExtensionMode,
    ) -> Result<(), Interrupted> {
        let (view, state) = (self.access.view(), self.essentials(joiner_speaks)?);
        let chain = view.auth_chain(state.iter().copied().chain([self.join.index]))?;
        write!(out, r#"{{"members_omitted":true,"#)?;
        if joiner_speaks == ExtensionMode::Extended
            && view.has_much_other_state(self.before.state())?
        {
            write!(out, r#""org.riverbendcommons.only_settings":true,"#)?;
        }
        write!(out, r#""servers_in_room":"#)?;
        serde_json::to_writer(&mut *out, &self.servers_before()?)?;
        write!(out, ",")?;
        self.finish(out, chain.filter(|event| !state.contains(event)), state.iter().copied())
    }

    fn finish(
        &self,
        out: &mut dyn Write,
        auth_chain: impl Iterator<Item = EventIndex>,
        state: impl Iterator<Item = EventIndex>,
    ) -> Result<(), Interrupted> {
        self.access.visit([self.join.index], |join| -> Result<(), Interrupted> {
            Ok(write!(out, r#""event":{},"#, join.json())?)
        })?;
        write_events(out, "auth_chain", &self.access, auth_chain)?;
        write!(out, ",")?;
        write_events(out, "state", &self.access, state)?;
        Ok(write!(out, "}}")?)
    }

    /// The audience is at hand, where the state before the join would cost a read for each server.
    /// It differs only by changes concurrent with the join, which the joiner is better off knowing.
    fn servers_before(&self) -> wade_rooms::Result<Vec<&OwnedServerName>> {
        let joiner = self.join.sender().server_name();
        let was_in =
            self.before.state().tally(self.access.view(), Prefix::server(joiner))?.joined > 0;
        let others = self.access.view().listed_servers()?.into_iter();
        let others = others.filter(|&it| was_in || it != joiner);
        Ok(others.chain([&self.access.view().status().us]).collect())
    }

    /// The state that the joiner cannot do without. A plain server expects all but the members.
    fn essentials(&self, joiner_speaks: ExtensionMode) -> wade_rooms::Result<BTreeSet<EventIndex>> {
        let (view, state) = (self.access.view(), self.before.state());
        let mut events = BTreeSet::new();
        let entries = match joiner_speaks {
            ExtensionMode::Plain => state.entries(view, Prefix::NOT_MEMBERS).take(usize::MAX),
            // If it has lost its disk, its other users are still members, and want to speak too.
            ExtensionMode::Extended => {
                events.extend(view.sent_with_a_join(state)?);
                events
                    .extend(view.redacted_in_absence_of(self.join.sender().server_name(), state)?);
                let its_users = Prefix::server(self.join.sender().server_name());
                state.entries(view, its_users).take(MAX_OWN_MEMBERS)
            }
        };
        for entry in entries {
            events.insert(entry?.event);
        }
        for slot in self.join.auth_slots(view.version())? {
            events.extend(state.get(view, slot)?.map(|entry| entry.event));
        }
        let has = |kind| state.get(view, Slot::of(kind)).map(|entry| entry.is_some());
        if !has(StateEventType::RoomName)? && !has(StateEventType::RoomCanonicalAlias)? {
            events.extend(self.heroes()?);
        }
        Ok(events)
    }

    fn heroes(&self) -> wade_rooms::Result<Vec<EventIndex>> {
        let present = self.before.some_present(self.access.view(), HEROES + 1)?.into_iter();
        let others = present.filter(|entry| Some(entry.slot) != self.join.slot());
        Ok(others.take(HEROES).map(|entry| entry.event).collect())
    }
}

/// The text of a [`Primer`]: what an answer for any new Wade server would have, in the same order.
pub(super) fn likely_answer(view: &View) -> Option<Vec<u8>> {
    gathered(|out| {
        let (status, access) = (view.status(), view.state_access_under_seal());
        let state = BTreeSet::from_iter(view.sent_with_a_join(status.state.known())?);
        let chain = view.auth_chain(state.iter().copied())?.filter(|it| !state.contains(it));
        serde_json::to_writer(&mut *out, &Vec::from_iter(status.destinations.servers()))?;
        write_events(out, "auth_chain", &access, chain)?;
        write_events(out, "state", &access, state.iter().copied())
    })
}

/// The JSON that `write` gives, as it would travel. `None` if it fails, or gives too much for a primer.
fn gathered(write: impl FnOnce(&mut dyn Write) -> Result<(), Interrupted>) -> Option<Vec<u8>> {
    // Pages that are never written take no memory.
    let mut out = Cursor::new(vec![0; primer::MAX_BYTES].into_boxed_slice());
    write(&mut out).ok()?;
    Some(Rewriter::unescaping().rewrite(out.get_ref()[..out.position() as usize].to_vec()))
}
