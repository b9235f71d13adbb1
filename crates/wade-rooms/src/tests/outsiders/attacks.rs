//! Stories in which somebody who is out of the room cites parents from when they could be in it.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, RoomVersion};

use crate::tests::{
    latecomers::ADA,
    model::{FOUNDER, Model, draft, member, message, topic},
    synapse::corpus::{public_key, signed_token},
};

pub(super) const BOB: &str = "@bob:north";
pub(super) const CAROL: &str = "@carol:south";
pub(super) const MAL: &str = "@mal:rogue";
pub(super) const OUT: &str = "@out:outside";
const SOCK: &str = "@sock:puppets";
const TROLL: &str = "@troll:bridge";

pub(super) fn join(user: &str) -> Draft {
    member(user, user, "join")
}

pub(super) fn leave(user: &str) -> Draft {
    member(user, user, "leave")
}

pub(super) fn rule(sender: &str, rule: &str) -> Draft {
    draft(sender, "m.room.join_rules", Some(""), json!({"join_rule": rule}))
}

pub(super) fn say(user: &str) -> Draft {
    message(user, "Hello")
}

/// What has honestly happened in a public room since Ada joined it, and an attack that is signed and
/// not yet sent.
pub(super) struct Story {
    pub(super) model: Model,
    pub(super) adas_join: OwnedEventId,
    pub(super) honest: Vec<OwnedEventId>,
    pub(super) attack: Vec<OwnedEventId>,
}

impl Story {
    pub(super) fn new(version: RoomVersion) -> Self {
        let mut model = Model::new(version, 1);
        let adas_join = model.add(join(ADA));
        Self { model, adas_join, honest: Vec::new(), attack: Vec::new() }
    }

    pub(super) fn tip(&self) -> OwnedEventId {
        self.honest.last().unwrap_or(&self.adas_join).clone()
    }

    /// Adds honest events, and gives the last.
    pub(super) fn then(&mut self, drafts: impl IntoIterator<Item = Draft>) -> OwnedEventId {
        for draft in drafts {
            let id = self.model.add_after(draft, &[self.tip()], &[]);
            assert!(self.model[&id].accepted);
            self.honest.push(id);
        }
        self.tip()
    }

    /// Adds a chain of events to the attack, and gives the last.
    pub(super) fn fork(
        &mut self,
        parents: &[&OwnedEventId],
        drafts: impl IntoIterator<Item = Draft>,
    ) -> OwnedEventId {
        let mut parents = Vec::from_iter(parents.iter().map(|&id| id.clone()));
        for draft in drafts {
            parents = vec![self.model.add_after(draft, &parents, &[])];
            self.attack.push(parents[0].clone());
        }
        parents.remove(0)
    }

    /// [`Self::fork`] with the time of `parent`.
    fn backdate(&mut self, parent: &OwnedEventId, drafts: impl IntoIterator<Item = Draft>) {
        let then = u64::from(self.model[parent].event.origin_server_ts().0) as u32;
        let now = std::mem::replace(&mut self.model.clock, then - 9);
        self.fork(&[parent], drafts);
        self.model.clock = now;
    }

    fn levels(&mut self, users: serde_json::Value) -> OwnedEventId {
        self.then([self.model.levels(FOUNDER, users)])
    }

    /// Bob and Carol join, `things` happen, and the room is closed. Gives an event from before, after
    /// which Mal is a member.
    pub(super) fn close(&mut self, things: impl IntoIterator<Item = Draft>) -> OwnedEventId {
        let old = self.then([join(MAL)]);
        self.then([join(BOB), join(CAROL)]);
        self.then(things);
        self.then([rule(FOUNDER, "invite"), say(CAROL)]);
        old
    }

    /// Mal has `level` in a closed room, and leaves it. Gives the event before that.
    fn mal_leaves(&mut self, level: u32) -> OwnedEventId {
        self.levels(json!({MAL: level}));
        let old = self.then([join(CAROL), join(MAL), rule(FOUNDER, "invite")]);
        self.then([leave(MAL)]);
        old
    }
}

fn ban(sender: &str, target: &str) -> Draft {
    member(sender, target, "ban")
}

fn invite(sender: &str, target: &str) -> Draft {
    member(sender, target, "invite")
}

type Attack = (&'static str, fn(&mut Story));

pub(super) const ATTACKS: &[Attack] = &[
    ("an outsider joins", |s| {
        let old = s.close([]);
        s.fork(&[&old], [join(OUT)]);
    }),
    ("an outsider joins twice", |s| {
        let old = s.close([]);
        s.fork(&[&old], [join(OUT), join(OUT)]);
    }),
    ("an outsider joins and leaves", |s| {
        let old = s.close([]);
        s.fork(&[&old], [join(OUT), leave(OUT)]);
    }),
    ("an outsider joins and talks", |s| {
        let old = s.close([]);
        s.fork(&[&old], [join(OUT), say(OUT), say(OUT), say(OUT), say(OUT), say(OUT)]);
    }),
    ("outsiders invite each other", |s| {
        let old = s.close([]);
        s.fork(&[&old], [join(OUT), invite(OUT, SOCK), join(SOCK), say(SOCK)]);
    }),
    ("three outsiders join in a row", |s| {
        let old = s.close([]);
        s.fork(&[&old], [join(OUT), join(SOCK), join(TROLL)]);
    }),
    ("an outsider cites an old event and the head", |s| {
        let old = s.close([]);
        s.fork(&[&old, &s.tip()], [join(OUT)]);
    }),
    ("an outsider joins twice and then cites the head", |s| {
        let old = s.close([]);
        let joined = s.fork(&[&old], [join(OUT), join(OUT)]);
        s.fork(&[&joined, &s.tip()], [say(OUT)]);
    }),
    ("a banned user speaks", |s| {
        let old = s.close([ban(FOUNDER, MAL)]);
        s.fork(&[&old], [say(MAL)]);
    }),
    ("a banned user cites an old event and the head", |s| {
        let old = s.close([ban(FOUNDER, MAL)]);
        s.fork(&[&old, &s.tip()], [say(MAL)]);
    }),
    ("a banned user joins twice more", |s| {
        let old = s.close([ban(FOUNDER, MAL)]);
        s.fork(&[&old], [join(MAL), join(MAL)]);
    }),
    ("a leaver joins after the leave", |s| {
        let left = s.then([join(MAL), join(BOB), leave(MAL)]);
        s.then([join(CAROL), rule(FOUNDER, "invite")]);
        s.fork(&[&left], [join(MAL)]);
    }),
    ("a leaver backdates a join", |s| {
        let old = s.close([leave(MAL)]);
        s.backdate(&old, [join(MAL)]);
    }),
    ("a leaver backdates a second leave", |s| {
        let old = s.close([leave(MAL)]);
        s.backdate(&old, [leave(MAL)]);
    }),
    ("a leaver backdates an invite", |s| {
        let old = s.mal_leaves(0);
        s.backdate(&old, [invite(MAL, SOCK), join(SOCK), say(SOCK)]);
    }),
    ("a moderator who has left bans", |s| {
        let old = s.mal_leaves(50);
        s.fork(&[&old], [ban(MAL, CAROL)]);
    }),
    ("a moderator who has left bans and leaves again", |s| {
        let old = s.mal_leaves(50);
        s.then([say(CAROL)]);
        s.backdate(&old, [ban(MAL, CAROL), leave(MAL)]);
    }),
    ("an outsider would put out the closer and undo a ban", |s| {
        let old = s.levels(json!({BOB: 50}));
        s.then([join(TROLL), join(BOB), join(CAROL), rule(BOB, "invite"), ban(BOB, TROLL)]);
        s.fork(&[&old], [join(OUT)]);
    }),
    ("a banned user would put out the banner", |s| {
        let old = s.then([join(MAL)]);
        s.then([join(BOB), join(CAROL), rule(FOUNDER, "invite")]);
        s.levels(json!({BOB: 50}));
        s.then([ban(BOB, MAL)]);
        s.fork(&[&old], [say(MAL)]);
    }),
    ("a departed admin bans the closer", |s| {
        s.levels(json!({BOB: 50, MAL: 75}));
        let old = s.then([join(BOB), join(MAL), join(TROLL)]);
        s.then([leave(MAL), ban(BOB, TROLL), rule(BOB, "invite")]);
        s.fork(&[&old], [ban(MAL, BOB)]);
    }),
    ("a departed moderator backdates a closing", |s| {
        s.levels(json!({BOB: 50, MAL: 50}));
        let old = s.then([join(MAL)]);
        s.then([leave(MAL), join(BOB), join(TROLL), ban(BOB, TROLL)]);
        s.fork(&[&old], [rule(MAL, "invite")]);
    }),
    ("a banned moderator backdates a closing", |s| {
        s.levels(json!({MAL: 50}));
        let old = s.then([join(MAL)]);
        s.then([join(CAROL), s.model.levels(FOUNDER, json!({})), ban(FOUNDER, MAL)]);
        s.fork(&[&old], [rule(MAL, "invite")]);
    }),
    ("the banner has left", |s| {
        s.levels(json!({BOB: 50, MAL: 49}));
        let old = s.then([join(BOB), join(MAL)]);
        s.then([ban(BOB, MAL), leave(BOB)]);
        s.fork(&[&old], [draft(MAL, "m.room.name", Some(""), json!({"name": "Spam"}))]);
    }),
    ("a leaver goes round the leave", |s| {
        let old = s.then([say(FOUNDER)]);
        s.then([join(MAL), join(BOB), join(CAROL), rule(FOUNDER, "invite"), leave(MAL)]);
        let back = s.fork(&[&old], [join(OUT), join(OUT), invite(OUT, MAL), join(MAL)]);
        s.fork(&[&back, &s.tip()], [say(MAL)]);
    }),
    ("a departed admin joins after a moderator has closed the room", |s| {
        s.levels(json!({BOB: 50, MAL: 75}));
        let old = s.then([join(BOB), join(MAL), leave(MAL)]);
        s.then([join(CAROL), rule(BOB, "invite")]);
        s.fork(&[&old], [join(MAL), topic(MAL, "Spam")]);
    }),
    ("an admin who is only named in the levels joins", |s| {
        s.levels(json!({OUT: 100, BOB: 50}));
        let old = s.then([join(BOB)]);
        s.then([join(CAROL), rule(BOB, "invite")]);
        s.fork(&[&old], [join(OUT)]);
    }),
    ("an admin who is only named in the levels joins and bans the closer", |s| {
        s.levels(json!({OUT: 75, BOB: 50}));
        let old = s.then([join(BOB)]);
        s.then([rule(BOB, "invite")]);
        s.fork(&[&old], [join(OUT), ban(OUT, BOB)]);
    }),
    ("a banned user speaks whose server has a moderator who never joined", |s| {
        s.levels(json!({"@spare:rogue": 50, BOB: 50}));
        let old = s.then([join(BOB), join(MAL)]);
        s.then([join(CAROL), rule(BOB, "invite"), ban(FOUNDER, MAL)]);
        s.fork(&[&old], [say(MAL)]);
    }),
    ("a demoted and kicked moderator promotes a puppet", |s| {
        s.levels(json!({MAL: 50}));
        let old = s.then([join(CAROL), join(MAL), rule(FOUNDER, "invite")]);
        s.then([s.model.levels(FOUNDER, json!({})), member(FOUNDER, MAL, "leave")]);
        let promotion = s.model.levels(MAL, json!({MAL: 50, SOCK: 50}));
        s.fork(&[&old], [promotion, invite(MAL, SOCK), join(SOCK), ban(SOCK, CAROL)]);
    }),
    ("the banner had left and come back", |s| {
        s.levels(json!({BOB: 50}));
        let old = s.then([join(BOB), join(CAROL), join(MAL), rule(FOUNDER, "invite"), leave(BOB)]);
        s.then([invite(CAROL, BOB), join(BOB), ban(BOB, MAL)]);
        s.fork(&[&old], [invite(MAL, SOCK), join(SOCK)]);
    }),
    ("an outsider uses a withdrawn token to write an invite in a member's name", |s| {
        let token = |keys| draft(FOUNDER, "m.room.third_party_invite", Some("token"), keys);
        s.then([token(json!({"public_key": public_key()}))]);
        let old = s.close([token(json!({}))]);
        let proof = json!({"signed": signed_token(OUT)});
        let content = json!({"membership": "invite", "third_party_invite": proof});
        s.fork(&[&old], [draft(FOUNDER, "m.room.member", Some(OUT), content)]);
    }),
    ("a departed admin writes a second history", |s| {
        s.levels(json!({MAL: 100}));
        let old = s.then([join(MAL), rule(FOUNDER, "invite")]);
        let history = |s: &Story, heir: &str| {
            let promotion = s.model.levels(MAL, json!({MAL: 100, heir: 100}));
            [invite(MAL, heir), join(heir), promotion, leave(MAL), say(heir)]
        };
        s.then(history(s, BOB));
        s.fork(&[&old], history(s, SOCK));
    }),
];
