//! A generated room, and the files that load it into a server.

use std::{
    convert::Infallible,
    io::{self, BufWriter, Write},
};

use bytes::Bytes;
use ruma::{EventId, OwnedEventId, RoomId, ServerName, events::StateEventType};

use crate::{
    Form, RoomSpec, Server, SpecError,
    generate::Script,
    graph::{Graph, Index},
    pdu::Id,
};

/// One piece of a room's state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StateEntry {
    pub event_type: StateEventType,
    pub state_key: String,
    pub event_id: OwnedEventId,
}

/// A generated room. It holds the [short form](Form::Short) of its history in memory.
pub struct Room {
    spec: RoomSpec,
    servers: Vec<Server>,
    pub(crate) graph: Graph,
    /// The signed JSON of each event that the graph keeps, in the same order.
    pub(crate) pdus: Vec<Bytes>,
}

impl Room {
    /// Makes the room, signing on every core. This blocks for seconds at full size.
    pub fn generate(spec: RoomSpec) -> Result<Self, SpecError> {
        let mut pdus = Vec::new();
        let Ok((graph, servers)) = Script::new(&spec)?.play(Form::Short, |batch| {
            pdus.extend(batch);
            Ok::<_, Infallible>(())
        });
        Ok(Self { spec, servers, graph, pdus })
    }

    pub fn id(&self) -> &RoomId {
        self.graph.room_id()
    }

    pub fn spec(&self) -> &RoomSpec {
        &self.spec
    }

    /// In the order of [`RoomSpec::servers`].
    pub fn servers(&self) -> &[Server] {
        &self.servers
    }

    pub fn server(&self, name: &ServerName) -> Option<&Server> {
        self.servers.iter().find(|server| server.name == name)
    }

    /// The events that nothing cites yet.
    pub fn heads(&self) -> Vec<OwnedEventId> {
        self.graph.frontier.heads().into_iter().map(|head| head.id.into()).collect()
    }

    /// The recent events that stand-ins cite when they cite old parents.
    pub fn old_parents(&self) -> Vec<OwnedEventId> {
        self.old_parent_indexes().into_iter().map(|it| self.graph[it].node.id.into()).collect()
    }

    pub(crate) fn old_parent_indexes(&self) -> Vec<Index> {
        /// Each costs the checker a whole state.
        const COUNT: usize = 40;

        // The oldest of the recent messages follows one that the short form lacks.
        let (recent, end) = (self.spec.recent_messages - 1, self.pdus.len());
        (end - recent..end).step_by(recent.div_ceil(COUNT).max(1)).map(Index).collect()
    }

    /// The state after all the heads, sorted.
    pub fn state(&self) -> Vec<StateEntry> {
        StateEntry::all_in(&self.graph)
    }

    /// Whether this is an event of the short form.
    pub fn holds(&self, event_id: &str) -> bool {
        Id::parse(event_id).is_some_and(|id| self.graph.find(id).is_some())
    }

    /// The state after an event of the short form, or `None` for any other event.
    pub fn state_after(&self, event: &EventId) -> Option<Vec<OwnedEventId>> {
        let node = &self.graph[self.graph.find(Id::parse(event.as_str())?)?].node;
        let mut ancestry = node.ancestry.clone();
        ancestry.insert(node.position);
        let state = self.graph.state_within(&ancestry);
        Some(state.into_iter().map(|index| self.graph[index].node.id.into()).collect())
    }

    /// Writes one signed event a line, parents and auth events first, as `wade import` reads them.
    ///
    /// The whole form is generated again as it is written, so its length costs no memory.
    pub fn write(&self, form: Form, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(1 << 20, out);
        let mut write_lines = |pdus: &[Bytes]| {
            pdus.iter().try_for_each(|pdu| out.write_all(pdu).and_then(|()| out.write_all(b"\n")))
        };
        match form {
            Form::Short => write_lines(&self.pdus)?,
            Form::Whole => {
                let script = Script::new(&self.spec).expect("this room came from that spec");
                script.play(form, |batch| write_lines(&batch))?;
            }
        }
        out.flush()
    }
}

impl StateEntry {
    pub(crate) fn all_in(graph: &Graph) -> Vec<Self> {
        let mut state: Vec<_> = (graph.current_state())
            .map(|((event_type, state_key), index)| Self {
                event_type: event_type.clone(),
                state_key: state_key.clone(),
                event_id: graph[index].node.id.into(),
            })
            .collect();
        state.sort_unstable();
        state
    }
}
