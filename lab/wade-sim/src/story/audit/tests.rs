//! Each excuse covers its own case, and not the violation beside it.

use std::collections::BTreeMap;

use ruma::{room_version_rules::RoomVersionRules, signatures::reference_hash};
use serde_json::{Value, json, value::to_raw_value};
use wade_lab_check::history::Id;

use super::{
    after_removal::{is_opened_by_resolution, said_after_removal},
    audience::Audience::{Server, User},
    contents::FirstGiven,
    doubts::Doubt,
    filled,
    flags::has_set_aside_a_change,
    limits::{
        Cause, Limit, had_join_lost, has_hidden_a_removal, is_closed_by_a_lost_parent, is_false,
        is_open, lacks_what_closes, may_precede_entry, of_reading_early,
    },
    members::{holds_the_removal, with_keyless},
    record::{Fate, Holding, Record, Surviving},
    unreachable::not_cited_by,
};
use crate::{
    disk::Events,
    pdu::{MEMBER, MESSAGE, Pdu},
};

const FOUNDER: &str = "@ada:s0";
const BOB: &str = "@bob:s1";

/// A public room, all of whose events `s0` holds.
#[derive(Default)]
struct Room {
    events: Vec<Pdu>,
    /// Those of which `s0` has no copy after all.
    destroyed: Vec<Id>,
}

impl Room {
    /// With Bob's join.
    fn found() -> (Self, Pdu) {
        let mut room = Self::default();
        let create = room.add(FOUNDER, ("m.room.create", Some("")), json!({}), &[], &[]);
        let founder = room.member(FOUNDER, FOUNDER, "join", &[&create], &[]);
        let rules = room.join_rule("public", &founder);
        let join = room.member(BOB, BOB, "join", &[&rules], &[&rules]);
        (room, join)
    }

    fn join_rule(&mut self, rule: &str, parent: &Pdu) -> Pdu {
        let (content, founder) = (json!({ "join_rule": rule }), self.events[1].clone());
        self.add(FOUNDER, ("m.room.join_rules", Some("")), content, &[parent], &[&founder])
    }

    fn member(
        &mut self,
        sender: &str,
        user: &str,
        to: &str,
        parents: &[&Pdu],
        auth: &[&Pdu],
    ) -> Pdu {
        self.add(sender, (MEMBER, Some(user)), json!({ "membership": to }), parents, auth)
    }

    fn message(&mut self, parent: &Pdu, join: &Pdu) -> Pdu {
        self.add(BOB, (MESSAGE, None), json!({}), &[parent], &[join])
    }

    fn add(
        &mut self,
        sender: &str,
        (kind, key): (&str, Option<&str>),
        content: Value,
        parents: &[&Pdu],
        auth: &[&Pdu],
    ) -> Pdu {
        let auth = self.events.first().into_iter().chain(auth.iter().copied());
        let mut event = json!({
            "room_id": "!room:s0",
            "sender": sender,
            "type": kind,
            "content": content,
            "depth": self.events.len(),
            "origin_server_ts": self.events.len(),
            "prev_events": Vec::from_iter(parents.iter().map(|it| &it.event_id)),
            "auth_events": Vec::from_iter(auth.map(|it| &it.event_id)),
        });
        key.inspect(|&key| event["state_key"] = key.into());
        let object = serde_json::from_value(event.clone()).unwrap();
        let id = format!("${}", reference_hash(&object, &RoomVersionRules::V11).unwrap());
        let pdu = Pdu::parse(&id, &to_raw_value(&event).unwrap()).unwrap();
        self.events.push(pdu.clone());
        pdu
    }

    fn record(&self) -> Record {
        let copy = |pdu: &Pdu| Surviving {
            host: 0,
            holding: Holding::Stored,
            content: pdu.content.clone(),
        };
        let kept = self.events.iter().filter(|pdu| !self.destroyed.contains(&pdu.id()));
        let copies = BTreeMap::from_iter(kept.map(|it| (it.id(), vec![copy(it)])));
        let pdus = self.events.iter().map(|pdu| (pdu.id(), pdu.clone())).collect();
        Record::new("11", pdus, copies, None).unwrap()
    }
}

/// A disk whose current state has the last of `events` in each slot.
fn holding(events: &[Pdu]) -> Events {
    let slots = BTreeMap::from_iter(events.iter().map(|it| ((&it.kind, &it.state_key), it.id())));
    Events { stored: events.to_vec(), state: slots.into_values().collect(), ..Events::default() }
}

#[test]
fn a_second_join_restarts_the_clock_only_if_the_first_had_lost() {
    let (mut room, join) = Room::found();
    let (founder, public) = (room.events[1].clone(), room.events[2].clone());
    room.member(BOB, BOB, "join", &[&join], &[&public, &join]);
    assert!(!room.record().had_to_join_again(BOB).unwrap());

    let closed = room.join_rule("invite", &public);
    let invite = room.member(FOUNDER, BOB, "invite", &[&closed, &join], &[&founder]);
    room.member(BOB, BOB, "join", &[&invite], &[&closed, &invite]);
    assert!(room.record().had_to_join_again(BOB).unwrap());
}

#[test]
fn a_passive_server_is_owed_the_event_to_which_its_users_join_has_lost() {
    let (mut room, _) = Room::found();
    let public = room.events[2].clone();
    let closed = room.join_rule("invite", &public);
    assert!(holds_the_removal(&room.record(), 0, BOB, None).unwrap());

    room.destroyed.push(closed.id());
    assert!(!holds_the_removal(&room.record(), 0, BOB, None).unwrap());
}

#[test]
fn a_message_is_owed_before_every_leave_and_not_beside_one() {
    let (mut room, join) = Room::found();
    let before = room.message(&join, &join);
    let beside = room.message(&before, &join);
    let one = room.member(BOB, BOB, "leave", &[&beside], &[&join]);
    let other = room.member(BOB, BOB, "leave", &[&before], &[&join]);
    let record = room.record();

    let count = |message, leaves: &[&Pdu]| record.leaves_after(message, leaves).map(|it| it.len());
    assert_eq!(count(&beside, &[&one]), Some(1));
    assert_eq!(count(&before, &[&one, &other]), Some(2));
    assert_eq!(count(&beside, &[&one, &other]), None);
}

#[test]
fn a_message_is_owed_after_its_sender_has_come_back() {
    let (mut room, join) = Room::found();
    let public = room.events[2].clone();
    let leave = room.member(BOB, BOB, "leave", &[&join], &[&join]);
    let again = room.member(BOB, BOB, "join", &[&leave], &[&public, &leave]);
    let message = room.message(&again, &again);
    assert!(room.record().leaves_after(&message, &[&leave]).is_some_and(|it| it.is_empty()));
}

#[test]
fn a_leavers_message_is_owed_unless_their_join_had_lost_for_good() {
    let (mut room, join) = Room::found();
    let public = room.events[2].clone();
    let message = room.message(&join, &join);
    let leave = room.member(BOB, BOB, "leave", &[&message], &[&join]);
    let is_excused =
        |room: &Room| room.record().was_out_before_leaving(&message, &[&leave]).unwrap();
    assert!(!is_excused(&room));

    let closed = room.join_rule("invite", &join);
    assert!(!is_excused(&room), "the room was closed with Bob inside");

    room.join_rule("invite", &public);
    assert!(is_excused(&room), "the join crossed the closing");

    room.join_rule("public", &closed);
    assert!(!is_excused(&room), "the room opened again, so the join counts");
}

#[test]
fn only_a_server_outside_the_room_can_have_left_a_handshake_unfinished() {
    let (mut room, join) = Room::found();
    let founder = room.events[1].clone();
    let ban = room.member(FOUNDER, BOB, "ban", &[&join], &[&founder, &join]);
    let leave = room.member(FOUNDER, FOUNDER, "leave", &[&join], &[&founder]);
    let record = room.record();
    assert_eq!([&ban, &leave].map(|it| record[it.id()].fate), [Fate::Sound; 2]);

    let public = room.events[2].clone();
    let again = room.member(FOUNDER, FOUNDER, "join", &[&leave], &[&public, &leave]);
    assert_eq!(room.record()[again.id()].fate, Fate::Lost);
}

#[test]
fn a_server_may_read_shared_history_and_other_history_only_while_it_is_in() {
    const CAROL: &str = "@carol:s2";
    for (setting, is_past_open) in [("shared", true), ("invited", false), ("joined", false)] {
        let (mut room, join) = Room::found();
        let (founder, public) = (room.events[1].clone(), room.events[2].clone());
        let (kind, content) =
            ("m.room.history_visibility", json!({ "history_visibility": setting }));
        let setting = room.add(FOUNDER, (kind, Some("")), content, &[&join], &[&founder]);
        let before = room.message(&setting, &join);
        let entry = room.member(CAROL, CAROL, "join", &[&before], &[&public]);
        let during = room.message(&entry, &join);
        let leave = room.member(CAROL, CAROL, "leave", &[&during], &[&entry]);
        let after = room.message(&leave, &join);
        let record = room.record();
        let open_to =
            |host| [&before, &during, &after].map(|it| Server(host).may_read(&record, it).unwrap());
        assert_eq!(open_to(2), [is_past_open, true, is_past_open]);
        assert_eq!(open_to(3), [false; 3]);
    }
}

#[test]
fn shared_history_closes_at_a_removal_until_the_server_joins_again_or_the_removal_loses() {
    const CAROL: &str = "@carol:s2";
    let (mut room, join) = Room::found();
    let (founder, public) = (room.events[1].clone(), room.events[2].clone());
    let (kind, levels) = (
        ("m.room.power_levels", Some("")),
        |bob: u8| json!({ "users": { FOUNDER: 100, BOB: bob } }),
    );
    let promotion = room.add(FOUNDER, kind, levels(50), &[&join], &[&founder]);
    let entry = room.member(CAROL, CAROL, "join", &[&promotion], &[&public, &promotion]);
    let kick = room.member(BOB, CAROL, "leave", &[&entry], &[&join, &entry, &promotion]);
    let after = room.message(&kick, &join);
    let beside = room.message(&entry, &join);
    let is_closed = |room: &Room, message: &Pdu| {
        let record = room.record();
        said_after_removal(&record, Server(2)).unwrap().iter().any(|it| it.id() == message.id())
            && !is_opened_by_resolution(&record, Server(2), message).unwrap()
    };
    assert!(is_closed(&room, &after) && !is_closed(&room, &beside));

    room.add(FOUNDER, kind, levels(0), &[&entry], &[&founder, &promotion]);
    assert!(!is_closed(&room, &after), "the kick loses to its sender's demotion");

    room.events.pop();
    room.member(CAROL, CAROL, "join", &[&after], &[&public, &kick, &promotion]);
    assert!(!is_closed(&room, &after), "she has joined again");
}

#[test]
fn shared_history_opens_to_a_user_whom_a_merge_puts_back_though_it_kicks_her_again() {
    const CAROL: &str = "@carol:s2";
    let (mut room, join) = Room::found();
    let (founder, public) = (room.events[1].clone(), room.events[2].clone());
    let (kind, users) = (("m.room.power_levels", Some("")), json!({ FOUNDER: 100, BOB: 50 }));
    let levels = room.add(FOUNDER, kind, json!({ "users": users }), &[&join], &[&founder]);
    let entry = room.member(CAROL, CAROL, "join", &[&levels], &[&public, &levels]);
    let kick = room.member(BOB, CAROL, "leave", &[&entry], &[&join, &entry, &levels]);
    let said = room.message(&kick, &join);
    let ban = room.member(FOUNDER, BOB, "ban", &[&said], &[&founder, &join, &levels]);

    for (parents, is_open) in [(&[&ban][..], false), (&[&ban, &entry], true)] {
        room.member(FOUNDER, CAROL, "leave", parents, &[&founder, &entry, &levels]);
        assert_eq!(is_opened_by_resolution(&room.record(), User(CAROL), &said).unwrap(), is_open);
        room.events.pop();
    }
}

#[test]
fn history_may_order_branches_either_way_and_no_event_before_its_ancestor() {
    let (mut room, join) = Room::found();
    let [one, other] = [(); 2].map(|()| room.message(&join, &join));
    let child = room.message(&one, &join);
    let record = room.record();
    let is_in_order =
        |events: [&Pdu; 3]| record.first_before_an_ancestor(&events.map(Pdu::id)).is_none();

    assert!(is_in_order([&one, &child, &other]) && is_in_order([&other, &one, &child]));
    assert!(!is_in_order([&child, &other, &join]));
}

#[test]
fn only_what_a_state_shuts_out_may_be_set_aside_to_reach_it() {
    let is_allowed = |outsider: &str, is_cited: bool| {
        let (mut room, join) = Room::found();
        let (founder, public) = (room.events[1].clone(), room.events[2].clone());
        let ban = room.member(FOUNDER, outsider, "ban", &[&join], &[&founder]);
        let after = room.message(&ban, &join);
        let entry = room.member(outsider, outsider, "join", &[&public], &[&public]);
        let guest = format!("@guest:{}", outsider.split_once(':').unwrap().1);
        let invite = room.member(outsider, &guest, "invite", &[&entry], &[&entry]);
        let leave = room.member(&guest, &guest, "leave", &[&invite], &[&invite]);
        if is_cited {
            room.message(&leave, &join);
            room.member(BOB, BOB, "join", &[&leave, &after], &[&public, &join]);
        }
        let record = room.record();
        record.is_left_by_setting_aside(&record.state_before(&after).unwrap()).unwrap()
    };
    assert!(is_allowed("@mallory:s2", false));
    assert!(!is_allowed("@mallory:s1", false), "her server has a joined user");
    assert!(!is_allowed("@mallory:s2", true), "a member's event descends from hers");
}

#[test]
fn no_order_is_demanded_across_an_event_whose_every_copy_is_destroyed() {
    let (mut room, join) = Room::found();
    let first = room.message(&join, &join);
    let lost = room.message(&first, &join);
    let last = room.message(&lost, &join);
    let is_in_order =
        |record: Record| record.first_before_an_ancestor(&[last.id(), first.id()]).is_none();
    assert!(!is_in_order(room.record()));
    room.destroyed.push(lost.id());
    assert!(is_in_order(room.record()));
}

#[test]
fn a_user_may_not_read_what_only_their_neighbour_may() {
    let (mut room, join) = Room::found();
    let (founder, content) = (room.events[1].clone(), json!({ "history_visibility": "joined" }));
    let kind = ("m.room.history_visibility", Some(""));
    let setting = room.add(FOUNDER, kind, content, &[&join], &[&founder]);
    let message = room.message(&setting, &join);
    let record = room.record();
    let may_read = [Server(0), User(FOUNDER), User("@cy:s0")]
        .map(|it| it.may_read(&record, &message).unwrap());
    assert_eq!(may_read, [true, true, false]);

    let mut held = holding(&room.events[..4]);
    assert!(is_open(&held));
    held.pending.push(setting);
    assert!(!is_open(&held), "a pending setting closes the room");
}

#[test]
fn a_leak_is_no_limit_once_the_ban_is_on_the_disk() {
    let (mut room, join) = Room::found();
    let mut held = Events { stored: room.events.clone(), ..Events::default() };
    let founder = room.events[1].clone();
    let ban = room.member(FOUNDER, "@carol:s2", "ban", &[&join], &[&founder]);
    let message = room.message(&ban, &join);
    let record = room.record();
    assert!(lacks_what_closes(&record, &held, Server(2), &message).unwrap());
    held.pending.push(ban);
    assert!(!lacks_what_closes(&record, &held, Server(2), &message).unwrap());
}

#[test]
fn an_event_is_given_up_only_if_nothing_that_is_named_leads_to_it() {
    let (mut room, join) = Room::found();
    let [cited, beside] = [(); 2].map(|()| room.message(&join, &join));
    let head = room.message(&cited, &join);
    let mut record = room.record();
    assert_eq!(not_cited_by(&record, [head.id()].into()), [beside.id()]);

    record.give_up(&[cited.id()]);
    let fates = [&cited, &head, &beside].map(|it| record[it.id()].fate);
    assert_eq!(fates, [Fate::Lost, Fate::CutOff, Fate::Sound]);
}

#[test]
fn a_room_that_was_once_public_is_not_open_under_a_later_or_pending_join_rule() {
    let (mut room, join) = Room::found();
    let mut earlier = holding(&room.events);
    earlier.pending.push(room.join_rule("invite", &join));
    assert!(!is_open(&earlier) && !is_open(&holding(&room.events)));
}

#[test]
fn a_missing_ancestor_excuses_no_leak_to_somebody_who_joined_after_the_message() {
    let (mut room, join) = Room::found();
    let (message, public) = (room.message(&join, &join), room.events[2].clone());
    room.member("@carol:s2", "@carol:s2", "join", &[&message], &[&public]);
    let held = holding(&room.events[2..]);
    assert!(!lacks_what_closes(&room.record(), &held, Server(2), &message).unwrap());
}

#[test]
fn a_lie_excuses_a_leak_only_while_the_state_is_false_about_its_reader() {
    let (mut room, join) = Room::found();
    let (founder, stale) = (room.events[1].clone(), holding(&room.events).state);
    let ban = room.member(FOUNDER, "@carol:s2", "ban", &[&join], &[&founder]);
    let corrected = holding(&room.events).state;
    let message = room.message(&ban, &join);
    let excuses = |state, them| is_false(&room.record(), Some(state), them, &message).unwrap();
    assert!(excuses(stale.clone(), Server(2)));
    assert!(!excuses(stale, Server(3)) && !excuses(corrected, Server(2)));
}

#[test]
fn a_ban_behind_a_parent_may_go_unnoticed_only_if_that_parent_is_destroyed() {
    const CAROL: &str = "@carol:s2";
    let (mut room, join) = Room::found();
    let (founder, public) = (room.events[1].clone(), room.events[2].clone());
    let entry = room.member(CAROL, CAROL, "join", &[&join], &[&public]);
    let ban = room.member(FOUNDER, CAROL, "ban", &[&entry], &[&founder, &entry]);
    let parent = room.message(&ban, &join);
    let merge = room.add(BOB, (MESSAGE, None), json!({}), &[&entry, &parent], &[&join]);
    let after = room.add(BOB, (MESSAGE, None), json!({}), &[&merge, &ban], &[&join]);
    let is_excused =
        |room: &Room, it| is_closed_by_a_lost_parent(&room.record(), User(CAROL), it).unwrap();
    assert!(!is_excused(&room, &merge));
    room.destroyed.push(parent.id());
    assert!(is_excused(&room, &merge) && !is_excused(&room, &after));
}

#[test]
fn a_state_behind_a_destroyed_parent_may_gain_only_accepted_events_from_beside_it_and_lose_none() {
    let (mut room, join) = Room::found();
    let (known, public) = (room.events.clone(), room.events[2].clone());
    let parent = room.message(&join, &join);
    let orphan = room.add(BOB, (MESSAGE, None), json!({}), &[&join, &parent], &[&join]);
    let beside = room.member("@carol:s2", "@carol:s2", "join", &[&join], &[&public]);
    let later = room.member("@dan:s2", "@dan:s2", "join", &[&orphan], &[&public]);
    let forged = room.member(BOB, "@eve:s2", "ban", &[&join], &[&join]);
    room.destroyed.push(parent.id());
    let is_allowed = |state: &[Pdu]| {
        let (mut record, given) = (room.record(), [(orphan.id(), holding(state).state)].into());
        filled::add_history(&mut record, "11", &given).unwrap();
        !record.filled.is_empty()
    };

    let gains = [beside, later, forged].map(|it| is_allowed(&[&known[..], &[it]].concat()));
    assert_eq!(gains, [true, false, false]);
    assert!(!is_allowed(&known[..3]), "every parent has Bob's join");
}

#[test]
fn a_join_that_only_a_destroyed_ban_rejects_opens_shared_history() {
    const CAROL: &str = "@carol:s2";
    let (mut room, join) = Room::found();
    let (founder, public) = (room.events[1].clone(), room.events[2].clone());
    let said = room.message(&join, &join);
    let ban = room.member(FOUNDER, CAROL, "ban", &[&said], &[&founder]);
    room.member(CAROL, CAROL, "join", &[&said, &ban], &[&public]);
    let is_excused =
        |room: &Room, user| is_closed_by_a_lost_parent(&room.record(), User(user), &said).unwrap();
    assert!(!is_excused(&room, CAROL));
    room.destroyed.push(ban.id());
    assert!(is_excused(&room, CAROL) && !is_excused(&room, "@dan:s2"));
}

#[test]
fn a_redaction_by_somebody_without_the_right_excuses_no_missing_content() {
    let (mut room, join) = Room::found();
    let founder = room.events[1].clone();
    let bobs = room.message(&join, &join);
    let founders = room.add(FOUNDER, (MESSAGE, None), json!({}), &[&bobs], &[&founder]);
    for (sender, membership, target) in [(BOB, &join, &founders), (FOUNDER, &founder, &bobs)] {
        let content = json!({ "redacts": target.event_id });
        room.add(sender, ("m.room.redaction", None), content, &[&founders], &[membership]);
    }
    assert_eq!([&bobs, &founders].map(|it| room.record().is_redacted(it).unwrap()), [true, false]);
}

#[test]
fn a_state_may_lack_an_event_only_if_its_key_is_lost_and_the_server_has_not_stored_it() {
    let (room, join) = Room::found();
    let record = room.record();
    let (with, without) =
        (record.state_after([join.id()]).unwrap(), record.state_before(&join).unwrap());
    let is_excused = |keyless: &[Id], host| {
        with_keyless(&record, &keyless.iter().copied().collect(), &with, host, &without) == with
    };
    assert!(is_excused(&[join.id()], 2));
    assert!(!is_excused(&[join.id()], 0) && !is_excused(&[], 2));
}

#[test]
fn reading_early_is_a_limit_only_for_a_joined_user_of_an_open_room() {
    let (mut room, join) = Room::found();
    let (founder, closed) = (room.events[1].clone(), room.join_rule("invite", &join));
    let ban = room.member(FOUNDER, BOB, "ban", &[&closed], &[&founder, &join]);
    let message = room.add(FOUNDER, (MESSAGE, None), json!({}), &[&ban], &[&founder]);
    let cause_up_to = |last: &Pdu| {
        let end = room.events.iter().position(|it| it.id() == last.id()).unwrap();
        let held = Events { is_partial: true, ..holding(&room.events[..=end]) };
        of_reading_early(&room.record(), &held, BOB, &message).unwrap()
    };
    assert_eq!(cause_up_to(&room.events[2]), None);
    assert_eq!(cause_up_to(&join), Some(Cause::Limit(Limit::OpenRoom)));
    assert_eq!(cause_up_to(&closed), None);
    assert_eq!(cause_up_to(&ban), None);
}

#[test]
fn a_state_event_is_whole_everywhere_or_redacted_everywhere() {
    let (mut room, join) = Room::found();
    let (founder, whole) = (room.events[1].clone(), json!({ "topic": "Lathes" }));
    let topic = room.add(FOUNDER, ("m.room.topic", Some("")), whole.clone(), &[&join], &[&founder]);
    let passes = |room: &Room, contents: [&Value; 2]| {
        let (record, first) = (room.record(), FirstGiven::default());
        let compare = |content| first.compare(&record, &record[topic.id()], BOB, content);
        contents.into_iter().all(|it| matches!(compare(it), Ok(None)))
    };
    let stripped = json!({});
    let cases = [[&whole, &whole], [&whole, &stripped], [&stripped, &stripped]];
    assert_eq!(cases.map(|it| passes(&room, it)), [true, false, false]);

    let content = json!({ "redacts": topic.event_id });
    room.add(FOUNDER, ("m.room.redaction", None), content, &[&topic], &[&founder]);
    assert_eq!(cases.map(|it| passes(&room, it)), [true, false, true]);
}

#[test]
fn a_hidden_removal_is_a_limit_only_if_the_liar_may_read_the_message() {
    let (mut room, join) = Room::found();
    let (founder, rules) = (room.events[1].clone(), room.events[2].clone());
    let eves = room.member("@eve:s2", "@eve:s2", "join", &[&join], &[&rules]);
    let ban = room.member(FOUNDER, "@eve:s2", "ban", &[&eves], &[&founder, &eves]);
    let message = room.message(&ban, &join);
    let record = room.record();
    let is_limit = |liar, eve: &Pdu| {
        has_hidden_a_removal(&record, liar, &[eve.id()].into(), Server(2), &message).unwrap()
    };

    assert!(is_limit(0, &eves));
    assert!(!is_limit(0, &ban) && !is_limit(2, &eves) && !is_limit(3, &eves));
}

#[test]
fn a_message_behind_a_destroyed_parent_is_owed_to_a_server_whose_join_it_is_seen_to_follow() {
    let (mut room, join) = Room::found();
    let rules = room.events[2].clone();
    let eves = room.member("@eve:s2", "@eve:s2", "join", &[&join], &[&rules]);
    let lost = room.message(&eves, &join);
    let message = room.add(BOB, (MESSAGE, None), json!({}), &[&lost, &join], &[&join]);
    assert!(!may_precede_entry(&room.record(), 2, &message).unwrap());

    room.destroyed.push(lost.id());

    assert!(may_precede_entry(&room.record(), 2, &message).unwrap());
    assert!(!may_precede_entry(&room.record(), 1, &message).unwrap());
    let beside = room.message(&message, &join);
    room.member("@kim:s3", "@kim:s3", "join", &[&message], &[&rules]);
    assert!(!may_precede_entry(&room.record(), 3, &beside).unwrap());
}

#[test]
fn a_message_may_stay_hidden_if_its_senders_join_had_lost_and_not_if_they_had_left() {
    let (mut room, join) = Room::found();
    let (before, rules) = (room.events[..3].to_vec(), room.events[2].clone());
    let message = room.message(&join, &join);
    let closing = room.join_rule("invite", &rules);
    let leave = room.member(BOB, BOB, "leave", &[&message], &[&join]);
    let record = room.record();
    let had_lost = |more: &[&Pdu]| {
        let mut held = holding(&before);
        held.stored.extend(more.iter().copied().cloned());
        had_join_lost(&record, &held, &message).unwrap()
    };

    assert!(had_lost(&[&join, &closing]) && had_lost(&[&leave, &closing]));
    assert!(!had_lost(&[&join]) && !had_lost(&[&join, &leave]));
}

#[test]
fn a_change_of_name_keeps_a_lost_join_alive_only_once_another_server_cites_it() {
    let (mut room, join) = Room::found();
    let (before, rules) = (room.events[..3].to_vec(), room.events[2].clone());
    let renamed = room.member(BOB, BOB, "join", &[&join], &[&join, &rules]);
    let message = room.message(&renamed, &renamed);
    let closing = room.join_rule("invite", &rules);
    let citing = room.join_rule("invite", &renamed);
    let record = room.record();
    let had_lost = |more: &[&Pdu]| {
        let mut held = holding(&before);
        held.stored.extend(more.iter().copied().cloned());
        had_join_lost(&record, &held, &message).unwrap()
    };

    assert!(had_lost(&[&join, &renamed, &closing]));
    assert!(!had_lost(&[&join, &renamed]) && !had_lost(&[&join, &renamed, &closing, &citing]));
}

#[test]
fn a_flag_is_put_down_to_an_outsider_only_if_its_event_would_change_the_state() {
    let (mut room, join) = Room::found();
    let rules = room.events[2].clone();
    let closing = room.join_rule("invite", &join);
    let is_contested = |room: &Room| {
        let record = room.record();
        has_set_aside_a_change(&record, 0, &record.state_after([closing.id()]).unwrap()).unwrap()
    };
    room.member("@eve:s2", "@eve:s2", "join", &[&join], &[&rules]);
    assert!(!is_contested(&room));

    room.member("@eve:s2", "@eve:s2", "join", &[&rules], &[&rules]);

    assert!(is_contested(&room));
}

#[test]
fn a_flag_excuses_the_slots_in_doubt_and_those_that_rest_on_them_and_no_other() {
    let (mut room, join) = Room::found();
    let (founder, rules) = (room.events[1].clone(), room.events[2].clone());
    let invite = room.member(BOB, "@kim:s3", "invite", &[&join], &[&join, &rules]);
    let eves = room.member("@eve:s2", "@eve:s2", "join", &[&invite], &[&rules]);
    let record = room.record();
    let truth = record.state_after([eves.id()]).unwrap();
    let is_excused = |in_doubt: &Pdu, lacked: &[&Pdu]| {
        let (mut doubt, mut state) = (Doubt::default(), truth.clone());
        state.retain(|_, id| lacked.iter().all(|it| it.id() != *id));
        doubt.add_slots_of(&record, [in_doubt.id()].into_iter());
        doubt.allow_for_setting_aside(&record, &state).unwrap();
        doubt.settled(&record, &state, &truth) == truth
    };

    assert!(is_excused(&join, &[&join, &invite]));
    assert!(!is_excused(&join, &[&join, &eves]) && !is_excused(&invite, &[&founder]));
}
