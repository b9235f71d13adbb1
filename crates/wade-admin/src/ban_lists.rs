//! Following the ban lists that the operator has named. Each is a room that this server is in.

use std::{collections::BTreeSet, time::Duration};

use ruma::{OwnedRoomId, OwnedServerName};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use wade_blocklist::{Bans, Blocklist, Rule, Subject};
use wade_graph::{Pdu, Prefix};
use wade_rooms::{Error, LogIndex, Result, Rooms, View};
use wade_store::{StreamPosition, accounts::NOTICES_LOCALPART};

/// Between two looks at the lists. A long list that keeps changing gets ten times what reading it takes.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default)]
pub struct ChosenLists {
    pub rooms: Vec<OwnedRoomId>,
    /// This server and its notaries, which no list can ban.
    pub spared: Vec<OwnedServerName>,
}

/// What shows that a list may have changed. `None` for a room that is not here.
type Mark = Option<(StreamPosition, LogIndex, u64)>;

pub struct BanLists {
    rooms: Rooms,
    blocklist: Blocklist,
    chosen: watch::Receiver<ChosenLists>,
    /// `None` unless the lists that are chosen now have been read.
    read_at: Option<Vec<Mark>>,
    /// The lines of the log that still hold, and so are not repeated.
    said: BTreeSet<String>,
}

impl BanLists {
    /// Returns once the lists apply as they are on the disk.
    pub async fn start(
        rooms: Rooms,
        blocklist: Blocklist,
        chosen: watch::Receiver<ChosenLists>,
    ) -> Result<()> {
        let mut lists = Self { rooms, blocklist, chosen, read_at: None, said: BTreeSet::new() };
        lists.apply_changes().await?;
        wade_tasks::spawn_service("ban lists", lists.follow());
        Ok(())
    }

    async fn follow(mut self) {
        let mut pause = PAUSE;
        loop {
            let has_lists = !self.chosen.borrow().rooms.is_empty();
            tokio::select! {
                Ok(()) = self.chosen.changed() => self.read_at = None,
                () = sleep(pause), if has_lists => {}
                else => return,
            }
            let began = Instant::now();
            if let Err(error) = self.apply_changes().await {
                tracing::debug!("the ban lists stay as they were: {error}");
            }
            pause = PAUSE.max(10 * began.elapsed());
        }
    }

    async fn apply_changes(&mut self) -> Result<()> {
        let ChosenLists { rooms: ids, spared } = self.chosen.borrow().clone();
        let rooms = Vec::from_iter(ids.iter().map(|id| self.rooms.get(id)));
        let statuses = Vec::from_iter(rooms.iter().map(|room| Some(room.as_ref()?.status())));
        let marks =
            statuses.iter().map(|it| it.as_ref().map(|it| (it.position, it.log_end, it.revision)));
        let marks = Some(Vec::from_iter(marks));
        if marks == self.read_at {
            return Ok(());
        }
        let (mut bans, mut warnings) = (Bans::default(), BTreeSet::new());
        for ((id, room), status) in ids.iter().zip(rooms).zip(statuses) {
            warnings.extend(match status.map(|it| it.local_members) {
                None => Some(format!(
                    "the ban list {id} is not followed until a user of this server joins it"
                )),
                Some(0) => Some(format!(
                    "no user of this server is in the ban list {id}, so its rules stay as they were"
                )),
                Some(_) => None,
            });
            let Some(room) = room else { continue };
            let spared = spared.clone();
            let read = move |view: &View| add_rules(view, &spared, &mut bans).map(|it| (bans, it));
            let ignored;
            (bans, ignored) = room.read(read).await?;
            warnings.extend(ignored.iter().map(|why| format!("the ban list {id} has {why}")));
        }
        let summary = format!("the ban lists have rules: {bans}");
        self.blocklist.set_bans(bans);
        warnings.difference(&self.said).for_each(|warning| tracing::warn!("{warning}"));
        if !ids.is_empty() && !self.said.contains(&summary) {
            tracing::info!("{summary}");
        }
        warnings.insert(summary);
        (self.read_at, self.said) = (marks, warnings);
        Ok(())
    }
}

/// Returns what is ignored, and why. Even a partial state has all but the members. This blocks.
fn add_rules(view: &View, spared: &[OwnedServerName], bans: &mut Bans) -> Result<BTreeSet<String>> {
    let entries = view.status().state.known().entries(view, Prefix::NOT_MEMBERS);
    let mut events = entries.map(|entry| Ok(entry?.event)).collect::<Result<Vec<_>>>()?;
    events.sort_unstable();
    let mut ignored = BTreeSet::new();
    // A rule that covers this user is taken to be meant for all of ours.
    let notices = format!("@{NOTICES_LOCALPART}:{}", view.status().us);
    view.visit_shown(events, |shown| {
        let Some(rule) = Rule::in_event(&shown.event) else { return Ok::<_, Error>(()) };
        if rule.names_a_port() {
            ignored.insert(format!(
                "the rule `{}`, which is ignored since a server is banned without its port",
                rule.glob
            ));
        } else if let Some(name) = overreach(&rule, &shown.event, spared, &notices) {
            ignored.insert(format!(
                "the rule `{}`, which is ignored since it covers {name}",
                rule.glob
            ));
        } else if !bans.add(&rule) {
            ignored.insert("too many rules with `*` or `?`, and the newest are ignored".to_owned());
        }
        Ok(())
    })?;
    Ok(ignored)
}

/// A rule such as `*` is a slip. One that covered its author's server would also keep its own end from us.
fn overreach<'a>(
    rule: &Rule,
    event: &'a Pdu,
    spared: &'a [OwnedServerName],
    notices: &'a str,
) -> Option<&'a str> {
    let names = match rule.subject {
        Subject::User => vec![event.sender().as_str(), notices],
        Subject::Room => vec![event.room_id().as_str()],
        Subject::Server => {
            spared.iter().map(|it| it.host()).chain([event.sender().server_name().host()]).collect()
        }
    };
    names.into_iter().find(|name| rule.covers(name))
}
