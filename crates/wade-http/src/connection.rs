//! Charges each connection, and the bytes that pass over it, to whoever is calling.

use std::{
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use axum::{
    body::{Body, HttpBody},
    response::Response,
};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue, header::CONNECTION};
use hyper::body::{Frame, SizeHint};
use ipnet::IpNet;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use wade_limits::{Claim, Claims, Exceeded, Lease, Leases, Payer, members, strangers, users};

use crate::stream::queued_behind;

/// What a request keeps in memory beside its body: its head, its task and its handler's state.
const REQUEST_OVERHEAD: usize = 8 << 10;

/// A shorter answer fits in the socket's buffer, so it never waits in ours.
const WORTH_CHARGING: usize = 4 << 10;

/// Among more connections than this, a stranger's ends with its answer. Otherwise those that have had our key would
/// fill the budget, and a server that has two open would lose one that is still waiting for it.
const CROWD_OF_STRANGERS: usize = strangers::CONNECTIONS.total * 2 / 3;

/// The budgets that all of a server's connections share. Clones share them too.
#[derive(Clone)]
pub struct Connections(Arc<Budgets>);

struct Budgets {
    trusted_proxies: Vec<IpNet>,
    strangers: Account,
    members: Account,
    busy_members: Leases<Payer>,
    users: Account,
    unauthenticated_bytes: Leases<Payer>,
    users_arriving_bytes: Leases<Payer>,
}

/// The limits for one kind of [`Payer`].
struct Account {
    connections: Leases<Payer>,
    request_bytes: Claims<Payer>,
    /// Users have no such limit, since an honest sync can be of any size.
    unread_bytes: Option<Leases<Payer>>,
}

/// One open connection. A listener puts a clone in the extensions of each request on it.
#[derive(Clone)]
pub struct Connection(Arc<Open>);

struct Open {
    budgets: Arc<Budgets>,
    remote: IpAddr,
    lease: Mutex<Option<Lease<Payer>>>,
    revoked: CancellationToken,
}

/// What a request is charged for until it has been handled.
pub struct Handling {
    _claim: Claim<Payer>,
    busy: Option<(Connection, Payer)>,
}

impl Drop for Handling {
    fn drop(&mut self) {
        // One that has been closed must not push out another.
        if let Some((connection, payer)) =
            self.busy.take().filter(|it| !it.0.0.revoked.is_cancelled())
        {
            connection.charge_to(&payer);
        }
    }
}

impl Connections {
    /// Connections from `trusted_proxies` may name their caller in `X-Forwarded-For`.
    pub fn new(trusted_proxies: Vec<IpNet>) -> Self {
        let account = |connections, request_bytes, unread_bytes: Option<_>| Account {
            connections: Leases::new(connections),
            request_bytes: Claims::new(request_bytes),
            unread_bytes: unread_bytes.map(Leases::new),
        };
        Self(Arc::new(Budgets {
            trusted_proxies,
            strangers: account(
                strangers::CONNECTIONS,
                strangers::REQUEST_BYTES,
                Some(strangers::UNREAD_BYTES),
            ),
            members: account(
                members::CONNECTIONS,
                members::REQUEST_BYTES,
                Some(members::UNREAD_BYTES),
            ),
            busy_members: Leases::new(members::BUSY_CONNECTIONS),
            users: account(users::CONNECTIONS, users::REQUEST_BYTES, None),
            unauthenticated_bytes: Leases::new(strangers::UNAUTHENTICATED_BYTES),
            users_arriving_bytes: Leases::new(users::ARRIVING_BYTES),
        }))
    }

    /// A new connection is a stranger's until a request on it shows otherwise.
    pub fn open(&self, remote: IpAddr) -> Connection {
        let (budgets, lease, revoked) = (self.0.clone(), None.into(), CancellationToken::new());
        let connection = Connection(Arc::new(Open { budgets, remote, lease, revoked }));
        connection.charge_to(&Payer::Stranger(remote.into()));
        connection
    }
}

impl Connection {
    /// Resolves when the listener must close the connection, to make room for others.
    pub async fn revoked(&self) {
        self.0.revoked.cancelled().await;
    }

    /// Whether its address has no more connections as a stranger than one server needs: for our key, and to push.
    pub fn is_one_of_few(&self) -> bool {
        let payer = Payer::Stranger(self.0.remote.into());
        self.0.budgets.strangers.connections.held_by(&payer) <= 2
    }

    /// Where a request came from. Each trusted proxy is believed about the one hop that it saw
    /// itself, and whatever stands before that in the header is the caller's own invention.
    pub(crate) fn origin_of(&self, headers: &HeaderMap) -> IpAddr {
        let proxies = &self.0.budgets.trusted_proxies;
        let lists = headers.get_all("x-forwarded-for").iter().rev();
        let mut hops = lists.flat_map(|list| list.as_bytes().rsplit(|&byte| byte == b','));
        let mut origin = self.0.remote.to_canonical();
        while proxies.iter().any(|range| range.contains(&origin))
            && let Some(hop) = hops.next().and_then(parse_hop)
        {
            origin = hop;
        }
        origin
    }

    /// The budget for a body that is still arriving.
    pub(crate) fn arriving_bytes(&self, payer: &Payer) -> &Leases<Payer> {
        match payer {
            Payer::User(_) => &self.0.budgets.users_arriving_bytes,
            // A server's signature covers the body, so until the end it could be anyone's.
            Payer::Stranger(_) | Payer::Member(_) => &self.0.budgets.unauthenticated_bytes,
        }
    }

    /// Charges an authenticated request, and from now on the connection, to `payer`.
    pub fn admit(&self, payer: &Payer, body_bytes: usize) -> Result<Handling, Exceeded> {
        let (budgets, account) = (&self.0.budgets, self.account(payer));
        let claim = account.request_bytes.take(payer.clone(), REQUEST_OVERHEAD + body_bytes);
        let is_busy = claim.is_ok() && matches!(payer, Payer::Member(_));
        self.charge(if is_busy { &budgets.busy_members } else { &account.connections }, payer);
        Ok(Handling { _claim: claim?, busy: is_busy.then(|| (self.clone(), payer.clone())) })
    }

    /// Charges each part of an answer to `payer` until it has been written to the socket.
    pub(crate) fn charge_answer(&self, payer: Payer, mut answer: Response) -> Response {
        let strangers = &self.0.budgets.strangers.connections;
        if matches!(payer, Payer::Stranger(_)) && strangers.used() > CROWD_OF_STRANGERS {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        let Some(unread) = self.account(&payer).unread_bytes.clone() else { return answer };
        let revoked = self.0.revoked.clone();
        answer.map(|body| Body::new(ChargedBody { body, payer, unread, revoked }))
    }

    fn charge_to(&self, payer: &Payer) {
        self.charge(&self.account(payer).connections, payer);
    }

    /// The lease is new even if the payer is not, which makes this the last connection to be closed.
    fn charge(&self, budget: &Leases<Payer>, payer: &Payer) {
        let mut lease = self.0.lease.lock();
        *lease = None;
        *lease = Some(budget.take(payer.clone(), 1, &self.0.revoked));
    }

    fn account(&self, payer: &Payer) -> &Account {
        match payer {
            Payer::Stranger(_) => &self.0.budgets.strangers,
            Payer::Member(_) => &self.0.budgets.members,
            Payer::User(_) => &self.0.budgets.users,
        }
    }
}

fn parse_hop(hop: &[u8]) -> Option<IpAddr> {
    Some(str::from_utf8(hop).ok()?.trim().parse::<IpAddr>().ok()?.to_canonical())
}

struct ChargedBody {
    body: Body,
    payer: Payer,
    unread: Leases<Payer>,
    revoked: CancellationToken,
}

impl ChargedBody {
    fn charge(&self, bytes: Bytes) -> Bytes {
        if bytes.len() < WORTH_CHARGING {
            return bytes;
        }
        let behind = if self.body.is_end_stream() { 0 } else { queued_behind(bytes.len()) };
        let _lease = self.unread.take(self.payer.clone(), bytes.len() + behind, &self.revoked);
        Bytes::from_owner(Charged { bytes, _lease })
    }
}

impl HttpBody for ChargedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(|bytes| self.charge(bytes)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct Charged {
    bytes: Bytes,
    _lease: Lease<Payer>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_cannot_choose_the_address_they_are_counted_under() {
        let connections = Connections::new(vec!["10.0.0.0/8".parse().unwrap()]);
        let origin = |remote: &str, lists: &[&str]| {
            let mut headers = HeaderMap::new();
            lists.iter().for_each(|it| _ = headers.append("x-forwarded-for", it.parse().unwrap()));
            connections.open(remote.parse().unwrap()).origin_of(&headers).to_string()
        };
        assert_eq!(origin("192.0.2.1", &["192.0.2.9"]), "192.0.2.1");
        assert_eq!(origin("10.0.0.1", &["192.0.2.9, 192.0.2.1"]), "192.0.2.1");
        assert_eq!(origin("::ffff:10.0.0.1", &["192.0.2.9, 192.0.2.1", "10.0.0.2"]), "192.0.2.1");
        assert_eq!(origin("10.0.0.1", &["192.0.2.9, nonsense"]), "10.0.0.1");
    }

    #[test]
    fn a_stranger_that_has_its_answer_makes_room_only_in_a_crowd() {
        let (budgets, address) = (Connections::new(Vec::new()), IpAddr::from([192, 0, 2, 1]));
        let closes = |payer| {
            let answer = budgets.open(address).charge_answer(payer, Response::default());
            answer.headers().contains_key(CONNECTION)
        };
        let stranger = || Payer::Stranger(address.into());
        assert!(!closes(stranger()));
        let crowd = Vec::from_iter((0..CROWD_OF_STRANGERS).map(|_| budgets.open(address)));
        assert!(!crowd[0].is_one_of_few() && budgets.open([192, 0, 2, 2].into()).is_one_of_few());
        assert!(closes(stranger()) && !closes(Payer::Member("member".try_into().unwrap())));
    }

    #[test]
    fn idle_members_make_way_for_one_that_has_many_requests_under_way() {
        let budgets = Connections::new(Vec::new());
        let ask = |name: String| {
            let connection = budgets.open([192, 0, 2, 1].into());
            let handling = connection.admit(&Payer::Member(name.try_into().unwrap()), 0).unwrap();
            (connection, handling)
        };
        let is_closed = |connection: &Connection| connection.0.revoked.is_cancelled();
        let idle = Vec::from_iter((0..members::CONNECTIONS.total).map(|n| ask(format!("s{n}")).0));

        let busy = Vec::from_iter((0..32).map(|_| ask("newcomer".to_owned())));
        assert!(!busy.iter().any(|(connection, _)| is_closed(connection)));

        let answered = Vec::from_iter(busy.into_iter().map(|(connection, _)| connection));
        assert_eq!(idle.iter().chain(&answered).filter(|it| is_closed(it)).count(), 32);
    }
}
