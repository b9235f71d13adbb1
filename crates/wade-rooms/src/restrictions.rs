//! The events that we hold which may keep somebody from reading, though the current state lacks them.
//!
//! Where the state before a message is unknown or provisional, any of them may be part of the true one.

use std::{mem, sync::Arc};

use imbl::ordmap::DiffItem;
use ruma::{OwnedEventId, OwnedUserId, ServerName, UserId, events::TimelineEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{EventHash, EventIndex, HistoryVisibility, Membership, Pdu, Prefix, Slot};

/// With more of a kind than this, they are not looked at one by one, and the worst is assumed.
pub(crate) const MOST_EXAMINED: usize = 32;

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Restrictions {
    /// The first few history visibilities stricter than `shared` that were stored, whatever became of them.
    pub(crate) stricter_settings: imbl::OrdSet<EventIndex>,
    /// Those that are pending or shelved.
    pub(crate) waiting: Unsettled,
    /// Those that only partial state has rejected, which a forgery may have brought about. Here too
    /// are the kicks and bans that it has undone, and all those of our own users. Under full state, those
    /// that it rejects are here until the witnesses are heard.
    pub(crate) rejected: Unsettled,
    /// The removals of our users that a witness has [reported](ReportedRemoval) from a gap.
    pub(crate) reported: Unsettled,
    /// Those of them that have no verdict yet, from a gap that is still being filled.
    pub(crate) awaited: Unsettled,
}

/// A witness's word that one of our users is out, by an event that we may be far from having.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReportedRemoval {
    pub user_id: OwnedUserId,
    /// `None` if the state has lost their join, and has nothing in its place.
    pub event_id: Option<OwnedEventId>,
}

impl ReportedRemoval {
    /// With more than this in a gap, the present is not shown before it is filled.
    pub const MOST: usize = 4096;
}

/// Whom an event would keep from reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    /// By a stricter history visibility or join rule.
    Newcomers,
    /// By an ACL.
    Servers,
    /// By a leave or a ban. The prefix is that of the user's server.
    User(Prefix, Slot),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Restriction {
    target: Target,
    pub(crate) event: EventHash,
}

/// Restrictions that have no final verdict.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unsettled(imbl::OrdMap<Restriction, Kept>);

/// What is kept of a restriction's event, which may not be stored yet.
#[derive(Clone, Debug)]
enum Kept {
    /// We have only heard of it.
    Nothing,
    Removal(Remover),
    Setting(Arc<Pdu>),
}

impl Kept {
    fn forced_server(&self) -> Option<&ServerName> {
        match self {
            Self::Removal(remover) => remover.target.as_deref().map(UserId::server_name),
            Self::Nothing | Self::Setting(_) => None,
        }
    }
}

/// An event's hash is in its key, so two with the same key are the same.
impl PartialEq for Kept {
    fn eq(&self, other: &Self) -> bool {
        mem::discriminant(self) == mem::discriminant(other)
    }
}

/// Who has sent a leave or a ban, and where in the graph.
#[derive(Clone, Debug)]
pub(crate) struct Remover {
    pub(crate) sender: OwnedUserId,
    /// `None` if they have left by themselves.
    pub(crate) target: Option<OwnedUserId>,
    pub(crate) depth: u64,
    pub(crate) is_ban: bool,
    /// Its auth events.
    pub(crate) cited: Arc<[EventHash]>,
    /// If it is stored, so are they.
    pub(crate) index: Option<EventIndex>,
}

impl Restriction {
    pub(crate) fn removal(member: Slot, event: EventHash) -> Self {
        Self { target: Target::User(member.server(), member), event }
    }

    pub(crate) fn of(event: &Pdu) -> Option<Self> {
        let target = match (event.kind(), event.state_key()?) {
            _ if matches!(event.membership(), Some(Membership::Leave | Membership::Ban)) => {
                event.slot().map(|slot| Target::User(slot.server(), slot))?
            }
            (TimelineEventType::RoomServerAcl, "") => Target::Servers,
            (TimelineEventType::RoomJoinRules, "") if !lets_anybody_join(event) => {
                Target::Newcomers
            }
            _ if is_stricter_setting(event) => Target::Newcomers,
            _ => return None,
        };
        Some(Self { target, event: event.hash() })
    }
}

impl Restrictions {
    pub(crate) fn unsettled(&self) -> [&Unsettled; 3] {
        [&self.rejected, &self.waiting, &self.reported]
    }

    /// Those whose verdict is open, for the [gate](crate::gate).
    pub(crate) fn undecided(&self) -> [&Unsettled; 3] {
        [&self.rejected, &self.waiting, &self.awaited]
    }

    /// Whether nothing [undecided](Self::undecided) has changed since `self` was cloned from `now`.
    pub(crate) fn is_same_as(&self, now: &Self) -> bool {
        self.undecided().iter().zip(now.undecided()).all(|(a, b)| a.0.ptr_eq(&b.0))
    }

    pub(crate) fn may_close_the_room(&self) -> bool {
        !self.stricter_settings.is_empty() || self.unsettled().iter().any(|it| it.has_a_closing())
    }
}

impl Unsettled {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, restriction: Restriction) -> bool {
        self.0.contains_key(&restriction)
    }

    pub(crate) fn insert(
        &mut self,
        restriction: Restriction,
        event: &Pdu,
        index: Option<EventIndex>,
    ) {
        let kept = match restriction.target {
            Target::User(..) => Kept::Removal(Remover {
                sender: event.sender().to_owned(),
                target: event.target().filter(|&it| it != event.sender()).map(Into::into),
                depth: event.depth(),
                index,
                is_ban: event.membership() == Some(Membership::Ban),
                cited: event.auth_events().iter().filter_map(|id| EventHash::of(id)).collect(),
            }),
            Target::Newcomers | Target::Servers => Kept::Setting(Arc::new(event.clone())),
        };
        self.0.insert(restriction, kept);
    }

    /// For a removal that we have only heard of. Says whether it is new.
    pub(crate) fn insert_unseen(&mut self, restriction: Restriction) -> bool {
        !self.contains(restriction) && self.0.insert(restriction, Kept::Nothing).is_none()
    }

    pub(crate) fn remove(&mut self, restriction: Restriction) {
        self.0.remove(&restriction);
    }

    /// The one that follows `last`, or the first.
    pub(crate) fn after(&self, last: Option<Restriction>) -> Option<Restriction> {
        let later = last.and_then(|last| self.0.range(last..).find(|(it, _)| **it != last));
        later.map(|(it, _)| *it).or(self.0.get_min().map(|(it, _)| *it))
    }

    /// Whether one is a stricter history visibility, or a join rule other than `public`.
    pub(crate) fn has_a_closing(&self) -> bool {
        self.aimed_at(Target::Newcomers, Target::Newcomers).next().is_some()
    }

    pub(crate) fn acls(&self) -> impl Iterator<Item = &Arc<Pdu>> {
        self.settings_from(Target::Servers)
    }

    /// The ACLs, join rules and history visibilities.
    pub(crate) fn settings(&self) -> impl Iterator<Item = &Arc<Pdu>> {
        self.settings_from(Target::Newcomers)
    }

    fn settings_from(&self, first: Target) -> impl Iterator<Item = &Arc<Pdu>> {
        self.aimed_at(first, Target::Servers).filter_map(|(_, kept)| match kept {
            Kept::Setting(event) => Some(event),
            Kept::Nothing | Kept::Removal(_) => None,
        })
    }

    /// The leaves and bans of the user whose membership is in `slot`.
    pub(crate) fn removals_in(&self, slot: Slot) -> impl Iterator<Item = EventHash> {
        self.removers_in(slot).map(|(removal, _)| removal)
    }

    /// The same, each with its sender if we hold it.
    pub(crate) fn removers_in(
        &self,
        slot: Slot,
    ) -> impl Iterator<Item = (EventHash, Option<&Remover>)> {
        let user = Target::User(slot.server(), slot);
        self.aimed_at(user, user).map(|(removal, kept)| match kept {
            Kept::Removal(remover) => (removal.event, Some(remover)),
            Kept::Nothing | Kept::Setting(_) => (removal.event, None),
        })
    }

    pub(crate) fn has_a_removal_on(&self, server: &ServerName) -> bool {
        self.removals_on(server).next().is_some()
    }

    /// The leaves and bans of the users of `server`, each with its slot.
    pub(crate) fn removals_on(
        &self,
        server: &ServerName,
    ) -> impl Iterator<Item = (Slot, EventHash)> {
        let [first, last] =
            [0, u8::MAX].map(|it| Target::User(Prefix::server(server), Slot([it; 32])));
        self.aimed_at(first, last).filter_map(|(removal, _)| match removal.target {
            Target::User(_, slot) => Some((slot, removal.event)),
            Target::Newcomers | Target::Servers => None,
        })
    }

    /// The servers whose users are kicked or banned, once for each such event.
    pub(crate) fn forced_servers(&self) -> impl Iterator<Item = &ServerName> {
        self.0.values().filter_map(Kept::forced_server)
    }

    /// The users who are banned, once for each such event.
    pub(crate) fn banned(&self) -> impl Iterator<Item = &UserId> {
        self.0.values().filter_map(|kept| match kept {
            Kept::Removal(remover) if remover.is_ban => remover.target.as_deref(),
            _ => None,
        })
    }

    /// The server that has these `members`, if one of them is kicked or banned.
    pub(crate) fn forced_server_of(&self, members: Prefix) -> Option<&ServerName> {
        let [first, last] = [0, u8::MAX].map(|it| Target::User(members, Slot([it; 32])));
        self.aimed_at(first, last).find_map(|(_, kept)| kept.forced_server())
    }

    /// The servers whose kicks and bans are not those of `earlier`, in time proportional to them. `None` stands for
    /// all, and is given for an ACL.
    pub(crate) fn changed_since<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = Option<&'a ServerName>> {
        earlier.0.diff(&self.0).filter_map(|change| {
            let (DiffItem::Add(key, kept)
            | DiffItem::Update { new: (key, kept), .. }
            | DiffItem::Remove(key, kept)) = change;
            if key.target == Target::Servers { Some(None) } else { kept.forced_server().map(Some) }
        })
    }

    fn aimed_at(&self, first: Target, last: Target) -> impl Iterator<Item = (&Restriction, &Kept)> {
        let bound = |target, byte| Restriction { target, event: EventHash([byte; 32]) };
        self.0.range(bound(first, 0)..=bound(last, u8::MAX))
    }
}

pub(crate) fn is_stricter_setting(event: &Pdu) -> bool {
    *event.kind() == TimelineEventType::RoomHistoryVisibility
        && event.state_key() == Some("")
        && HistoryVisibility::set_by(event) < HistoryVisibility::Shared
}

pub(crate) fn lets_anybody_join(join_rules: &Pdu) -> bool {
    #[derive(Deserialize)]
    struct Content {
        join_rule: String,
    }
    join_rules.content_as::<Content>().is_some_and(|content| content.join_rule == "public")
}
