//! The tests of who may read an event that the writer and the view both make (ruling 16, who reads follows from a state).

use ruma::ServerName;
use wade_graph::{
    AuthEvents, Entry, Event, Graph, HistoryVisibility, Membership, Prefix, RoomState, State,
};
use wade_store::rooms::EventMeta;

/// `/createRoom` has set the history visibility by this depth, before anybody else can join.
const CREATION_DEPTH: u64 = 7;

/// Within this many generations of a change of visibility we ask for states, even where the giver of a page
/// would have withheld what is not shared.
pub(crate) const LONGEST_FORK: u64 = 2000;

/// A server with more invites, knocks and bans than this is taken to have had a member too.
const MOST_MEMBER_EVENTS: usize = 256;

/// The depth below which history may not be visible to every member, going by one `setting` of the
/// history visibility.
pub(crate) fn may_be_secret_below(setting: &Event) -> u64 {
    match HistoryVisibility::set_by(setting) {
        HistoryVisibility::Joined | HistoryVisibility::Invited => u64::MAX,
        _ if setting.depth() > CREATION_DEPTH => setting.depth_after(LONGEST_FORK),
        _ => 0,
    }
}

/// Whether a message may be from before a history visibility that replaced one which we do not hold. An
/// open room then shows it without its state only if it is known to follow an event that has one.
/// Its own depth is only a claim, and a fork may be of any length.
pub(crate) fn may_predate(setting: &Event, of_setting: &EventMeta) -> bool {
    may_be_secret_below(setting) > 0 && of_setting.state_for_reading().known().is_none()
}

/// Whether a pending event goes by its known ancestor because nobody can tell its state.
pub(crate) fn is_never_told(meta: &EventMeta) -> bool {
    meta.grounds.known_ancestor.is_some() && !meta.grounds.lacks_no_ancestor
}

/// Whether it matters to `event` and its descendants that the state `supplied` before it has other members
/// than the one `at_join`. Nearly every state beside a join into a busy room has, so that alone is no sign.
///
/// It matters where only members may read. Under shared history it does if a user is joined whose ban or
/// leave may have been hidden: the sender, a banned user, or the last on a server.
pub(crate) fn decides_who_reads<G: Graph>(
    graph: &G,
    event: &Event,
    supplied: Option<State>,
    at_join: Option<RoomState>,
) -> Result<bool, G::Error> {
    let (Some(supplied), Some(at_join @ RoomState::Full(_))) = (supplied, at_join) else {
        return Ok(false);
    };
    let is_strict = HistoryVisibility::in_state(graph, at_join)? < HistoryVisibility::Shared;
    for change in supplied.diff(graph, at_join.known(), Prefix::MEMBERS)? {
        let [then, now] = [change.old, change.new].map(|it| it.and_then(|it| it.membership));
        if then == now {
            continue;
        } else if is_strict {
            return Ok(true);
        }
        let Some(join) = change.old.filter(|_| then == Some(Membership::Join)) else { continue };
        let join = graph.event(join.event)?;
        if now == Some(Membership::Ban)
            || join.sender() == event.sender()
            || at_join.known_on(graph, join.sender().server_name())?.joined == 0
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `state` is full, and shows that no user of `server` has ever been joined.
pub(crate) fn shows_no_stay<G: Graph>(
    graph: &G,
    state: Option<RoomState>,
    server: &ServerName,
) -> Result<bool, G::Error> {
    let Some(state) = state.and_then(RoomState::full) else { return Ok(false) };
    has_never_had(graph, state.state(), server, &[Membership::Join])
}

pub(crate) fn has_never_had<G: Graph>(
    graph: &G,
    state: State,
    server: &ServerName,
    memberships: &[Membership],
) -> Result<bool, G::Error> {
    let mut allowance = 0..MOST_MEMBER_EVENTS;
    for entry in state.entries(graph, Prefix::server(server)) {
        let Entry { slot, event, .. } = entry?;
        let mut next = Some(graph.event(event)?);
        while let Some(member) = next {
            if member.membership().is_some_and(|it| memberships.contains(&it))
                || allowance.next().is_none()
            {
                return Ok(false);
            }
            next = AuthEvents::load(graph, &member.auth)?.in_slot(slot).cloned();
        }
    }
    Ok(true)
}
