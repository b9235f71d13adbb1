//! Which servers are entitled to which stretches of a room's outbox.

use std::ops::Range;

use imbl::ordmap::DiffItem;
use ruma::{OwnedServerName, ServerName};
use wade_store::rooms::{OutboxIndex, Span};

/// Other servers only. Cloning it costs nothing.
#[derive(Clone, Debug, Default)]
pub struct Destinations(imbl::OrdMap<OwnedServerName, Vec<Span>>);

impl Destinations {
    /// Whether `server` is in the room. During partial state that is the resident's word, and
    /// no server is struck off.
    pub fn contains(&self, server: &ServerName) -> bool {
        self.0.get(server).is_some_and(|spans| is_open(spans))
    }

    /// The servers for which [`Self::contains`] is true.
    pub fn servers(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.0.iter().filter(|(_, spans)| is_open(spans)).map(|(server, _)| server)
    }

    /// Whether any other server has ever been entitled to anything.
    pub(crate) fn has_any(&self) -> bool {
        !self.0.is_empty()
    }

    /// The servers whose entitlement is not what it was in `earlier`, in time proportional to them.
    pub fn changed_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = &'a OwnedServerName> {
        earlier.0.diff(&self.0).map(|change| match change {
            DiffItem::Add(server, _)
            | DiffItem::Update { new: (server, _), .. }
            | DiffItem::Remove(server, _) => server,
        })
    }

    /// Every server that has ever been entitled to anything.
    pub fn ever_entitled(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.0.keys()
    }

    /// The first stretch of `unsent` to which `server` is entitled.
    pub fn owed(
        &self,
        server: &ServerName,
        unsent: Range<OutboxIndex>,
    ) -> Option<Range<OutboxIndex>> {
        let clip = |span: &Span| {
            span.start.max(unsent.start)..span.end.unwrap_or(unsent.end).min(unsent.end)
        };
        self.0.get(server)?.iter().map(clip).find(|range| !range.is_empty())
    }

    /// Entitles a server to `span` as well, and gives all of its spans.
    pub(crate) fn grant(&mut self, server: &ServerName, mut span: Span) -> &[Span] {
        let spans = self.0.entry(server.to_owned()).or_default();
        let first = spans.partition_point(|it| it.end.is_some_and(|end| end < span.start));
        let end = spans.partition_point(|it| span.end.is_none_or(|end| it.start <= end));
        for touched in spans.drain(first..end) {
            span.start = span.start.min(touched.start);
            span.end = span.end.zip(touched.end).map(|(one, other)| one.max(other));
        }
        spans.insert(first, span);
        spans
    }

    /// Ends a server's entitlement, and gives all of its spans.
    pub(crate) fn close(&mut self, server: &ServerName, end: OutboxIndex) -> &[Span] {
        let spans = self.0.entry(server.to_owned()).or_default();
        if let Some(open) = spans.pop_if(|last| last.end.is_none())
            && open.start < end
        {
            spans.push(Span { start: open.start, end: Some(end) });
        }
        spans
    }
}

fn is_open(spans: &[Span]) -> bool {
    spans.last().is_some_and(|span| span.end.is_none())
}

impl FromIterator<(OwnedServerName, Vec<Span>)> for Destinations {
    fn from_iter<I: IntoIterator<Item = (OwnedServerName, Vec<Span>)>>(servers: I) -> Self {
        Self(servers.into_iter().collect())
    }
}
