//! An honest history in which every promise is tried, for tests to break.
//!
//! `hub` and `far` hold the room, and the stand-in `crowd` has most of its members. Ada joins from
//! `newcomer`, speaks, and during partial state is shown a topic set by the banned Mallory, which is
//! then withdrawn. Last, Carol sets the topic while she leaves, so the topic is a hidden head.

use std::{collections::HashMap, fs};

use ruma::RoomVersionId;
use serde_json::value::to_raw_value;
use tempfile::TempDir;
use wade_lab_check::{Outcome, Promise, Report, history::*};

use crate::room::{Branch, Events, MEMBER};

pub(crate) const HUB: usize = 0;
pub(crate) const FAR: usize = 1;
pub(crate) const NEWCOMER: usize = 2;
const SERVERS: [&str; 3] = ["hub", "far", "newcomer"];
pub(crate) const USERS: [&str; 3] = ["@alice:hub", "@bob:far", "@ada:newcomer"];

pub(crate) fn ms(ms: u64) -> Time {
    Time(ms * 1000)
}

pub(crate) fn refusal(status: u16, errcode: &str) -> Failure {
    Failure::Refused { status, errcode: errcode.into() }
}

pub(crate) fn listed(set: &mut IdSet) -> &mut Vec<Id> {
    let IdSet::Listed(ids) = set else { panic!("a story lists its sets") };
    ids
}

pub(crate) struct Story {
    pub events: Events,
    /// How many of the events were there before the run.
    generated: usize,
    /// The room as it ends.
    pub room: Branch,
    names: HashMap<&'static str, Id>,
    pub aims: Aims,
    pub retention: Option<Retention>,
    pub key_lost_at: Option<Time>,
    pub phases: Vec<Phase>,
    pub sends: Vec<Sent>,
    pub joins: Vec<Join>,
    /// For each server, what its one client is told and when. Tokens are filled in later.
    pub syncs: [Vec<(Time, RoomUpdate)>; 3],
    pub members: [Members; 3],
    pub probes: Vec<Probe>,
    pub audits: Vec<Audit>,
    pub deliveries: Vec<Delivery>,
    /// Records added as they are.
    pub more: Vec<Record>,
}

impl Story {
    pub(crate) fn honest() -> Self {
        let (mut events, mut room) = Events::found(RoomVersionId::V12);
        let crowd = (0..40).map(|number| format!("@user{number}:crowd"));
        for user in crowd.chain(["@bob:far", "@carol:crowd", "@mallory:crowd"].map(String::from)) {
            events.member(&mut room, &user, &user, "join");
        }
        let before_ban = room.state.clone();
        events.member(&mut room, "@alice:hub", "@mallory:crowd", "ban");
        let stages = [(1, Stage::Load), (20, Stage::Settle), (30, Stage::Audit), (31, Stage::End)];
        let whole = || {
            vec![(ms(500), RoomUpdate { state: IdSet::Listed(room.ids()), ..Default::default() })]
        };
        let mut story = Self {
            generated: events.pdus.len(),
            phases: stages.map(|(s, stage)| Phase { at: ms(s * 1000), stage }).into(),
            syncs: [whole(), whole(), Vec::new()],
            members: [Members::All, Members::All, Members::Lazy],
            events,
            room,
            names: HashMap::new(),
            aims: Aims::default(),
            retention: None,
            key_lost_at: None,
            sends: Vec::new(),
            joins: Vec::new(),
            probes: Vec::new(),
            audits: Vec::new(),
            deliveries: Vec::new(),
            more: Vec::new(),
        };
        story.say("early", HUB, 1000, &[HUB, FAR]);
        story.ada_joins();
        story.say("hello", NEWCOMER, 2300, &[HUB, FAR, NEWCOMER]);
        story.say("first", FAR, 2500, &[HUB, FAR, NEWCOMER]);
        story.say("second", FAR, 2700, &[HUB, FAR, NEWCOMER]);

        let mut forgetful = Branch { heads: story.room.heads.clone(), state: before_ban };
        let spam = story.events.topic(&mut forgetful, "@mallory:crowd");
        story.publish("spam", spam, 3000, &[NEWCOMER]);
        for (_, update) in &mut story.syncs[NEWCOMER] {
            update.partial = Some(true);
        }
        story.resync_ends(spam);
        story.carol_leaves();
        story
    }

    fn ada_joins(&mut self) {
        let bare = self.room.state.iter().filter(|((kind, _), _)| kind != MEMBER);
        let state = IdSet::Listed(bare.map(|(_, id)| Id::of(id)).collect());
        let join = self.events.member(&mut self.room, USERS[NEWCOMER], USERS[NEWCOMER], "join");
        self.joins.push(Join {
            server: "newcomer".into(),
            user: USERS[NEWCOMER].into(),
            via: vec!["hub".into()],
            witness: Some("far".into()),
            due: ms(2000),
            done: ms(2200),
            outcome: Ok(()),
        });
        self.show("join", join, 2200, &[HUB, FAR, NEWCOMER]);
        self.deliveries.push(Delivery { to: "crowd".into(), at: ms(2300), events: vec![join] });
        self.syncs[NEWCOMER][0].1.state = state;
        self.probe(
            2400,
            Question::Members,
            Err(refusal(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE")),
        );
    }

    fn resync_ends(&mut self, spam: Id) {
        let correction = RoomUpdate {
            partial: Some(false),
            joined_count: Some(44),
            withdrawn_events: vec![spam],
            withdrawn_state: vec![("m.room.topic".into(), String::new())],
            ..Default::default()
        };
        self.syncs[NEWCOMER].push((ms(8000), correction));
        self.probe(8100, Question::State, Ok(self.room.ids()));
        let users = self
            .room
            .state
            .keys()
            .filter(|(kind, user)| kind == MEMBER && user != "@mallory:crowd");
        self.probe(
            8200,
            Question::JoinedMembers,
            Ok(users.map(|(_, user)| Id::of(user)).collect()),
        );
    }

    fn carol_leaves(&mut self) {
        let mut aside = self.room.clone();
        let topic = self.events.topic(&mut aside, "@carol:crowd");
        let leave = self.events.member(&mut self.room, "@carol:crowd", "@carol:crowd", "leave");
        self.publish("leave", leave, 9000, &[HUB, FAR, NEWCOMER]);
        self.publish("topic", topic, 9500, &[]);
        self.room.state.insert(("m.room.topic".into(), String::new()), aside.heads.remove(0));
        for (server, syncs) in SERVERS.into_iter().zip(&mut self.syncs) {
            let shown =
                syncs.iter().flat_map(|it| &it.1.timeline).filter(|&&id| id != self.names["spam"]);
            self.audits.push(Audit {
                taken_in_meanwhile: 0,
                contents: None,
                server: server.into(),
                at: ms(30_000),
                state: Ok(IdSet::Listed(self.room.ids())),
                shown: IdSet::Listed(shown.copied().collect()),
                scroll: Scroll::Whole,
                served: IdSet::Listed(vec![topic]),
            });
            syncs.push((
                ms(9600),
                RoomUpdate { state: IdSet::Listed(vec![topic]), ..Default::default() },
            ));
        }
    }

    /// A server's user sends a message, which is answered in 10 ms and shown on some servers in 50.
    pub(crate) fn say(
        &mut self,
        name: &'static str,
        server: usize,
        at: u64,
        shown_on: &[usize],
    ) -> Id {
        let id = self.events.message(&mut self.room, USERS[server]);
        self.sent(id, server, at);
        self.show(name, id, at + 50, shown_on);
        self.deliveries.push(Delivery { to: "crowd".into(), at: ms(at + 80), events: vec![id] });
        id
    }

    pub(crate) fn sent(&mut self, id: Id, server: usize, at: u64) {
        let (server, user) = (SERVERS[server].into(), USERS[server].into());
        self.sends.push(Sent {
            server,
            user,
            due: ms(at),
            sent: ms(at),
            done: ms(at + 10),
            outcome: Ok(id),
        });
    }

    pub(crate) fn publish(&mut self, name: &'static str, event: Id, at: u64, shown_on: &[usize]) {
        self.more.push(Publish { server: "crowd".into(), due: ms(at), event }.into());
        for to in SERVERS {
            let (sent, done, acknowledged) = (ms(at), ms(at + 40), vec![event]);
            self.more.push(
                Push { from: "crowd".into(), to: to.into(), sent, done, acknowledged }.into(),
            );
        }
        self.show(name, event, at + 50, shown_on);
    }

    pub(crate) fn show(&mut self, name: &'static str, id: Id, at: u64, servers: &[usize]) {
        self.names.insert(name, id);
        for &server in servers {
            self.syncs[server]
                .push((ms(at), RoomUpdate { timeline: vec![id], ..Default::default() }));
        }
    }

    pub(crate) fn probe(&mut self, at: u64, question: Question, outcome: Result<Vec<Id>, Failure>) {
        let outcome = outcome.map(|ids| Answer { ids: IdSet::Listed(ids), flagged: false });
        self.probes.push(Probe {
            server: "newcomer".into(),
            question,
            sent: ms(at),
            done: ms(at + 20),
            outcome,
        });
    }

    pub(crate) fn fault(&mut self, kind: FaultKind, server: &str, from: u64, until: u64) {
        let (servers, evidence) = (vec![server.into()], Some("seen".into()));
        self.more
            .push(Fault { kind, servers, from: ms(from), until: Some(ms(until)), evidence }.into());
    }

    pub(crate) fn id(&self, name: &str) -> Id {
        self.names[name]
    }

    /// The sync that shows a named event on a server.
    pub(crate) fn sync(&mut self, server: usize, name: &str) -> &mut (Time, RoomUpdate) {
        let id = self.id(name);
        self.syncs[server].iter_mut().find(|it| it.1.timeline.contains(&id)).expect("it was shown")
    }

    /// The sync that ends partial state.
    pub(crate) fn correction(&mut self) -> &mut RoomUpdate {
        let mut updates = self.syncs[NEWCOMER].iter_mut().map(|it| &mut it.1);
        updates.find(|update| update.partial == Some(false)).expect("the resync ended")
    }

    pub(crate) fn final_state(&mut self, server: usize) -> &mut Vec<Id> {
        listed(self.audits[server].state.as_mut().expect("it answered"))
    }

    pub(crate) fn write(&self) -> TempDir {
        let folder = TempDir::new().expect("a folder can be made");
        let (generated, live) = self.events.pdus.split_at(self.generated);
        let lines: Vec<String> = generated.iter().map(|(_, pdu)| pdu.to_string()).collect();
        fs::write(folder.path().join("room.jsonl"), lines.join("\n")).expect("it can be written");
        let history =
            Recorder::create(&folder.path().join(FILE_NAME), Clock::start()).expect("it opens");
        let (aims, retention, key_lost_at) = (self.aims, self.retention.clone(), self.key_lost_at);
        history.record(Run {
            scenario: "<story>".into(),
            aims,
            key_lost_at,
            retention,
            ..Run::default()
        });
        let (id, version) = (self.events.room_id.clone(), self.events.version.to_string());
        history.record(Room { id, version, file: Some("room.jsonl".into()), history_messages: 0 });
        let kinds =
            [ServerKind::Founder, ServerKind::Founder, ServerKind::Joiner, ServerKind::StandIn];
        for (name, kind) in SERVERS.into_iter().chain(["crowd"]).zip(kinds) {
            history.record(Server { name: name.into(), kind });
        }
        live.iter().for_each(|(id, pdu)| history.pdu(*id, &to_raw_value(pdu).expect("it is JSON")));
        for (number, syncs) in self.syncs.iter().enumerate() {
            let (client, members) = (ClientId(number as u32), self.members[number]);
            history.record(Client {
                id: client,
                server: SERVERS[number].into(),
                user: USERS[number].into(),
                members,
            });
            for (count, (at, update)) in syncs.iter().cloned().enumerate() {
                let (since, next) =
                    (count.checked_sub(1).map(|it| format!("s{it}")), format!("s{count}"));
                history.record(Synced {
                    client,
                    at,
                    since,
                    next,
                    failure: None,
                    room: Some(update),
                });
            }
        }
        for mut audit in self.audits.iter().cloned() {
            audit.state = audit.state.map(|mut state| history.set(listed(&mut state).drain(..)));
            history.record(audit);
        }
        self.phases.iter().for_each(|it| history.record(*it));
        self.sends.iter().for_each(|it| history.record(it.clone()));
        self.joins.iter().for_each(|it| history.record(it.clone()));
        self.probes.iter().for_each(|it| history.record(it.clone()));
        self.deliveries.iter().for_each(|it| history.record(it.clone()));
        self.more.iter().for_each(|it| history.record(it.clone()));
        history.finish().expect("it was written");
        folder
    }

    pub(crate) fn judge(&self) -> Report {
        wade_lab_check::check(self.write().path()).expect("it can be judged")
    }

    #[track_caller]
    pub(crate) fn assert_kept(&self) -> Report {
        let report = self.judge();
        assert_eq!(report.outcome, Outcome::Kept, "\n{report}");
        report
    }

    #[track_caller]
    pub(crate) fn assert_breaks(&self, promise: Promise, words: &str) {
        let report = self.judge();
        let mut violations = report.findings.violations.iter();
        assert!(
            violations.any(|it| it.promise == promise && it.detail.contains(words)),
            "\n{report}"
        );
        assert_eq!(report.outcome.exit_code(), 1);
    }

    #[track_caller]
    pub(crate) fn assert_doubted(&self, words: &str) {
        let report = self.judge();
        assert!(report.findings.doubts.iter().any(|doubt| doubt.contains(words)), "\n{report}");
        assert_ne!(report.outcome, Outcome::Kept);
    }
}
