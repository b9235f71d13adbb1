//! One promise at a time.

use std::collections::BTreeSet;

use ruma::{OwnedEventId, server_name, user_id};
use serde_json::json;
use wade_graph::{Graph, Membership, RoomVersion, Slot};
use wade_store::{Limits, Store, StreamPosition, rooms::OutboxIndex};

use super::{
    model::{FOUNDER, Model, draft, member, message, topic},
    oracle::WholeState,
    server::{Server, Urgency},
};
use crate::{Display, Error, StateIds, full_state::full};

const ADA: &str = "@ada:newcomer";
const MALLORY: &str = "@mallory:rogue";

struct Story {
    store: Store,
    model: Model,
    mallorys_join: OwnedEventId,
    _folder: tempfile::TempDir,
}

/// A room in which Mallory is a moderator.
fn story() -> Story {
    let folder = tempfile::tempdir().unwrap();
    let mut model = Model::new(RoomVersion::V12, 1);
    let mallorys_join = model.add(member(MALLORY, MALLORY, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    model.add(topic(FOUNDER, "Soldering"));
    Story {
        store: Store::open_in(folder.path()).unwrap().within(Limits::TINY),
        model,
        mallorys_join,
        _folder: folder,
    }
}

impl Story {
    fn ada_joins(&mut self) -> Server {
        self.model.add(message(FOUNDER, "the last thing before the join"));
        let join = self.model.add(member(ADA, ADA, "join"));
        let mut server = Server::new(&self.store, "newcomer", &self.model);
        server.join(&self.model, &join);
        server
    }

    /// Sends on top of `parent`, citing Mallory's join whatever has happened to her since.
    fn forge(
        &mut self,
        server: &mut Server,
        parent: &OwnedEventId,
        draft: wade_graph::Draft,
    ) -> OwnedEventId {
        let preferred = [self.mallorys_join.clone(), parent.clone()];
        let id = self.model.add_after(draft, std::slice::from_ref(parent), &preferred);
        server.push(&self.model, &id);
        server.fetch_all(&self.model);
        id
    }

    fn say(&mut self, server: &mut Server, draft: wade_graph::Draft) -> OwnedEventId {
        let id = self.model.add(draft);
        server.push(&self.model, &id);
        server.fetch_all(&self.model);
        id
    }

    fn last(&self) -> OwnedEventId {
        self.model.order.last().unwrap().clone()
    }

    fn withdrawn(&self, server: &Server) -> Vec<OwnedEventId> {
        server.view().withdrawn(StreamPosition(0), self.store.position()).unwrap()
    }

    fn present_throughout(&self) -> Server {
        let mut server = Server::founding(&self.store, "watcher", &self.model);
        self.model.order.iter().for_each(|id| server.push(&self.model, id));
        server
    }
}

#[test]
fn a_topic_from_a_banned_user_does_not_survive_resync() {
    let mut story = story();
    story.model.add(member(FOUNDER, MALLORY, "ban"));
    let mut server = story.ada_joins();
    let spam = story.forge(&mut server, &story.last(), topic(MALLORY, "Spam"));
    assert!(server.shown(Display::Live).contains(&spam));
    assert!(server.engine.status().state.is_partial());

    server.restart();
    server.resync(&story.model);

    server.assert_agrees(&story.model);
    assert!(!server.shown(Display::Quiet).contains(&spam));
    assert_eq!(story.withdrawn(&server), [spam]);
}

#[test]
fn our_users_message_survives_the_forged_power_levels_that_it_followed() {
    let mut story = story();
    story.model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = story.ada_joins();
    let levels = story.model.levels(MALLORY, json!({MALLORY: 50, ADA: 10}));
    let forged = story.forge(&mut server, &story.last(), levels);
    let hello = server.send(&mut story.model, message(ADA, "hello")).unwrap();
    assert!(story.model[&hello].event.prev_events().contains(&forged));

    server.resync(&story.model);

    server.assert_agrees(&story.model);
    assert!(server.shown(Display::Live).contains(&hello));
    assert_eq!(story.withdrawn(&server), [forged]);
}

/// Mallory, who has left, promotes a puppet, and the two build on that for a hundred events.
fn a_long_forged_chain(story: &mut Story) -> (Server, Vec<OwnedEventId>) {
    const PUPPET: &str = "@puppet:rogue";
    story.model.add(member(PUPPET, PUPPET, "join"));
    story.model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = story.ada_joins();
    let mut chain = Vec::new();
    for round in 0..50 {
        let levels = json!({MALLORY: 50, PUPPET: 50, "@nobody:far": round});
        let cited = Vec::from_iter(
            [&story.mallorys_join].into_iter().chain(chain.iter().nth_back(1)).cloned(),
        );
        let levels = story.model.levels(MALLORY, levels);
        let levels = story.model.add_after(levels, &[story.last()], &cited);
        server.push(&story.model, &levels);
        server.fetch_all(&story.model);
        let spam = story.forge(&mut server, &levels, topic(PUPPET, &format!("Spam {round}")));
        chain.extend([levels, spam]);
    }
    assert!(server.shown(Display::Live).ends_with(&chain));
    (server, chain)
}

#[test]
fn a_long_chain_falls_with_the_forged_power_levels_that_it_rests_on_and_so_do_the_heads() {
    let mut story = story();
    let (mut server, chain) = a_long_forged_chain(&mut story);

    server.resync(&story.model);

    server.assert_agrees(&story.model);
    assert_eq!(BTreeSet::from_iter(story.withdrawn(&server)), BTreeSet::from_iter(chain));
    let (view, heads) = (server.view(), server.engine.status().heads);
    let heads = heads.iter().map(|&head| view.event(head).unwrap().id().to_owned());
    assert_eq!(Vec::from_iter(heads), story.model.heads());
}

#[test]
fn a_crash_at_any_turn_of_a_correction_loses_no_notice_and_repeats_none() {
    for turns in 0.. {
        let mut story = story();
        let (mut server, mut chain) = a_long_forged_chain(&mut story);
        let parent = server.engine.status().resync.unwrap().join_parents.remove(0);
        server.urgency = Urgency::OneTurn;
        server.supply_state(&story.model, &parent);
        (0..turns).for_each(|_| server.take_a_turn());
        let was_over = !server.engine.status().state.is_partial();

        server.restart();
        server.resync(&story.model);

        server.assert_agrees(&story.model);
        let mut notices = story.withdrawn(&server);
        notices.sort();
        chain.sort();
        assert_eq!(notices, chain);
        if was_over {
            return assert!(turns > 3, "the correction was too short to interrupt");
        }
    }
}

#[test]
fn a_false_ban_of_our_user_is_obeyed_and_then_undone() {
    let mut story = story();
    story.model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = story.ada_joins();
    story.forge(&mut server, &story.last(), member(MALLORY, ADA, "ban"));
    let refused = server.send(&mut story.model, message(ADA, "hello?"));
    assert!(matches!(refused, Err(Error::Unauthorized(_))));
    assert!(server.engine.status().is_live());

    server.resync(&story.model);

    let room = story.model.room_id.clone().unwrap();
    let record = story.store.membership(user_id!("@ada:newcomer"), &room).unwrap().unwrap();
    assert_eq!(record.membership, Membership::Join);
    server.send(&mut story.model, message(ADA, "hello")).unwrap();
    server.assert_agrees(&story.model);
}

/// To fail would give the join up, and the user would be made to leave once the ban is undone.
#[test]
fn a_return_after_a_false_ban_is_taken_though_a_peer_has_brought_it_before_the_answer() {
    let mut story = story();
    let fork = [story.model.add(member(MALLORY, MALLORY, "leave"))];
    (0..3).for_each(|_| drop(story.model.add(message(FOUNDER, "Chatter"))));
    let mut server = story.ada_joins();
    story.forge(&mut server, &story.last(), member(MALLORY, ADA, "ban"));
    // The new join follows a branch from below the first, so we only assume the state before it.
    story.model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
    let again = story.model.add(member(ADA, ADA, "join"));
    server.push(&story.model, &again);
    server.fetch_all(&story.model);

    server.join(&story.model, &again);
    server.resync(&story.model);

    server.send(&mut story.model, message(ADA, "hello")).unwrap();
    server.assert_agrees(&story.model);
}

#[test]
fn a_wrongly_refused_message_reaches_history_but_not_the_sync_timeline() {
    let mut story = story();
    let bo = story.model.add(member("@bo:far", "@bo:far", "join"));
    story.model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = story.ada_joins();
    let preferred = [story.mallorys_join.clone(), bo];
    let kick =
        story.model.add_after(member(MALLORY, "@bo:far", "leave"), &[story.last()], &preferred);
    let protest =
        story.model.add_after(message("@bo:far", "still here"), std::slice::from_ref(&kick), &[]);
    server.push(&story.model, &protest);
    server.fetch_all(&story.model);
    assert!(!server.shown(Display::Quiet).contains(&protest));

    server.resync(&story.model);

    assert!(server.shown(Display::Quiet).contains(&protest));
    assert!(!server.shown(Display::Live).contains(&protest));
}

#[test]
fn what_needs_an_unknown_member_waits_for_full_state() {
    let mut story = story();
    let mut server = story.ada_joins();
    let invite = || member(ADA, "@bo:far", "invite");
    assert!(matches!(server.send(&mut story.model, invite()), Err(Error::PartialState)));
    server.resync(&story.model);
    server.send(&mut story.model, invite()).unwrap();
}

#[test]
fn a_server_that_the_resident_did_not_list_is_owed_what_we_sent_meanwhile() {
    let mut story = story();
    let mut server = story.ada_joins();
    server.send(&mut story.model, message(ADA, "hello")).unwrap();
    let owed = |server: &Server| {
        let status = server.engine.status();
        status.destinations.owed(server_name!("rogue"), OutboxIndex(0)..status.outbox_end)
    };
    assert_eq!(owed(&server), None);

    server.resync(&story.model);
    assert_eq!(owed(&server), Some(OutboxIndex(0)..OutboxIndex(1)));

    story.say(&mut server, member(MALLORY, MALLORY, "leave"));
    server.send(&mut story.model, message(ADA, "not for rogue")).unwrap();
    server.restart();
    assert_eq!(owed(&server), Some(OutboxIndex(0)..OutboxIndex(1)));
}

#[test]
fn a_boundary_event_that_nobody_vouches_for_holds_up_only_its_descendants() {
    let name = draft(MALLORY, "m.room.name", Some(""), json!({"name": "old"}));
    let (story, mut server, boundary_event) = set_aside(name);
    assert_eq!(story.withdrawn(&server), [&*boundary_event]);

    server.supply_state(&story.model, &boundary_event);
    assert!(
        server.shown(Display::Quiet).contains(&boundary_event)
            && !server.shown(Display::Live).contains(&boundary_event)
    );
}

#[test]
fn a_boundary_event_that_is_set_aside_awaits_its_verdict_so_no_bridge_is_made_to_delete_it() {
    let name = draft(MALLORY, "m.room.name", Some(""), json!({"name": "old"}));
    let (story, mut server, boundary_event) = set_aside(name);
    let awaits_it = |server: &Server| {
        let view = server.view();
        let event = view.find(&boundary_event).unwrap().unwrap();
        view.awaits_its_verdict(&event, view.status().state).unwrap()
    };
    assert!(awaits_it(&server));

    server.supply_state(&story.model, &boundary_event);
    assert!(!awaits_it(&server));
}

#[test]
fn an_event_that_is_set_aside_and_then_rejected_is_withdrawn_again_for_bridges() {
    let mut story = story();
    let join = [story.mallorys_join.clone()];
    let ban = story.model.add_after(member(FOUNDER, MALLORY, "ban"), &join, &[]);
    let name = draft(MALLORY, "m.room.name", Some(""), json!({"name": "old"}));
    let name = story.model.add_after(name, &[ban], &join);
    story.model.order.truncate(story.model.order.len() - 2);
    story.model.add(message(FOUNDER, "deep enough"));
    let mut server = story.ada_joins();
    server.push(&story.model, &name);
    server.fetch_all(&story.model);
    let parent = server.engine.status().resync.unwrap().join_parents.remove(0);
    server.supply_state(&story.model, &parent);
    server.engine.set_aside(&name).unwrap();
    server.run();
    assert_eq!(story.withdrawn(&server), [&*name]);
    let now = || story.store.latest_moment().unwrap().position;
    let told = now();

    server.supply_state(&story.model, &name);

    let view = server.view();
    let event = view.to_be_redacted(&name, view.status().state).unwrap().unwrap();
    assert!(!view.awaits_its_verdict(&event, view.status().state).unwrap());
    assert_eq!(view.withdrawn(told, now()).unwrap(), [&*name]);
    assert_eq!(story.withdrawn(&server), [&*name], "whoever reads both notices at once gets one");
}

#[test]
fn a_message_that_is_set_aside_stays_in_the_timeline_if_the_current_state_allows_it() {
    let (story, mut server, boundary_event) = set_aside(message(MALLORY, "old"));

    server.supply_state(&story.model, &boundary_event);

    assert!(story.withdrawn(&server).is_empty());
    let shown = server.shown(Display::Live);
    assert_eq!(shown.iter().filter(|&id| *id == boundary_event).count(), 1);
}

/// The room turns full without the state before Mallory's event, which nobody supplies.
fn set_aside(draft: wade_graph::Draft) -> (Story, Server, OwnedEventId) {
    let mut story = story();
    let unserved =
        story.model.add_after(message(MALLORY, "unserved"), &[story.mallorys_join.clone()], &[]);
    let boundary_event = story.model.add_after(draft, &[unserved], &[]);
    story.model.order.truncate(story.model.order.len() - 2);
    story.model.add(message(FOUNDER, "deep enough"));
    let mut server = story.ada_joins();
    server.push(&story.model, &boundary_event);
    server.fetch_all(&story.model);
    let hello = server.send(&mut story.model, message(ADA, "hello")).unwrap();
    let parent = server.engine.status().resync.unwrap().join_parents.remove(0);
    server.supply_state(&story.model, &parent);
    assert!(server.engine.status().state.is_partial());

    server.engine.set_aside(&boundary_event).unwrap();
    server.run();

    let status = server.engine.status();
    assert!(
        !status.state.is_partial()
            && status.pending == 1
            && status.boundary_events.contains_key(&boundary_event)
    );
    assert!(server.shown(Display::Live).contains(&hello));
    (story, server, boundary_event)
}

#[test]
fn a_soft_failed_event_is_hidden_but_counts_in_the_state() {
    let mut story = story();
    // Her server stays in the room. Otherwise her topic would be set aside.
    story.model.add(member("@other:rogue", "@other:rogue", "join"));
    let fork = story.last();
    let mut server = story.present_throughout();
    let new_topic = story.model.add(topic(MALLORY, "Knitting"));
    let leave = story.model.add_after(member(MALLORY, MALLORY, "leave"), &[fork], &[]);

    server.push(&story.model, &leave);
    server.push(&story.model, &new_topic);

    assert!(!server.shown(Display::Quiet).contains(&new_topic));
    let state = server.whole(&story.model, server.engine.status().state.known());
    assert!(state.values().any(|id| *id == new_topic));
    server.assert_agrees(&story.model);
}

/// ruma would refuse Mallory's change, on receipt and in every merge, because the default of the
/// absent `ban` is above her level. Synapse accepts it, and ruling 2 follows Synapse.
#[test]
fn adding_an_absent_level_is_authorized_as_in_synapse() {
    let mut story = story();
    let mut content = json!({"users": {MALLORY: 40}, "events": {"m.room.power_levels": 40}});
    let fork = story.model.add(draft(FOUNDER, "m.room.power_levels", Some(""), content.clone()));
    content["ban"] = json!(30);
    let change = story.model.add(draft(MALLORY, "m.room.power_levels", Some(""), content));
    assert!(!story.model[&change].accepted);
    story.model.add_after(topic(FOUNDER, "on another branch"), &[fork], &[]);

    let server = story.present_throughout();

    let (view, slot) = (server.view(), Slot::new("m.room.power_levels", ""));
    assert_eq!(view.status().heads.len(), 2);
    assert_eq!(view.status().state.known().event(&view, slot).unwrap().unwrap().id(), change);
}

#[test]
fn coming_straight_back_carries_on_with_the_same_resync() {
    let mut story = story();
    let mut server = story.ada_joins();
    let resync = server.engine.status().resync;
    server.send(&mut story.model, member(ADA, ADA, "leave")).unwrap();
    let again = story.model.add(member(ADA, ADA, "join"));

    server.join(&story.model, &again);

    assert_eq!(server.engine.status().resync, resync);
    assert_eq!(server.shown(Display::Live).last(), Some(&again));
    server.resync(&story.model);
    server.assert_agrees(&story.model);
}

#[test]
fn an_intact_copy_replaces_a_redacted_one() {
    let mut story = story();
    let mut server = story.present_throughout();
    let id = story.model.add(message(FOUNDER, "hello"));
    server.push_redacted(&story.model, &id);
    assert!(!server.view().has_intact(&id).unwrap());

    server.push(&story.model, &id);
    server.restart();

    assert_eq!(server.view().find(&id).unwrap().unwrap().content().get(), r#"{"body":"hello"}"#);
}

#[test]
fn a_redaction_is_undone_when_it_is_withdrawn() {
    let mut story = story();
    story.model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = story.ada_joins();
    let target = story.say(&mut server, message(FOUNDER, "keep me"));
    story.forge(
        &mut server,
        &target,
        draft(MALLORY, "m.room.redaction", None, json!({"redacts": target})),
    );
    let is_redacted = |server: &Server| {
        let view = server.view();
        view.shown(view.find(&target).unwrap().unwrap()).unwrap().redacted_because.is_some()
    };
    assert!(is_redacted(&server));

    server.resync(&story.model);
    assert!(!is_redacted(&server));
}

#[test]
fn history_missed_between_two_participations_lands_between_them() {
    let mut story = story();
    let mut server = story.ada_joins();
    server.resync(&story.model);
    server.send(&mut story.model, member(ADA, ADA, "leave")).unwrap();
    assert!(!server.engine.status().is_live());
    (0..3).for_each(|n| drop(story.model.add(message(FOUNDER, &format!("missed {n}")))));
    let rejoin = story.model.add(member(ADA, ADA, "join"));
    server.join(&story.model, &rejoin);
    server.resync(&story.model);

    server.store_outliers(&story.model, story.model.order.clone());
    for participation in [2, 1] {
        server.engine.history().backfill(participation, &story.model.history()).unwrap();
        server.run();
        assert!(server.view().gap(participation).unwrap().is_none());
    }

    assert_eq!(server.shown(Display::Quiet), story.model.order);
    server.assert_agrees(&story.model);
}

#[test]
fn a_rejected_event_cannot_make_a_head_of_something_long_past() {
    let mut story = story();
    let long_past = story.model.add(member(FOUNDER, MALLORY, "ban"));
    story.model.add(topic(FOUNDER, "Repairs"));
    let mut server = story.ada_joins();
    server.resync(&story.model);

    // Deep enough that we follow its parents, one of which is the old event.
    let (parents, cited) = ([story.last(), long_past], [story.mallorys_join.clone()]);
    let bait = story.model.add_after(message(MALLORY, "remember this?"), &parents, &cited);
    server.push(&story.model, &bait);
    server.resync(&story.model);

    assert_eq!(server.engine.status().heads.len(), 1);
    server.assert_agrees(&story.model);
}

#[test]
fn a_parent_of_the_join_that_arrives_as_an_outlier_still_becomes_a_boundary_event() {
    let mut story = story();
    let mut server = story.ada_joins();
    let parent = server.engine.status().resync.unwrap().join_parents.remove(0);

    server.store_outliers(&story.model, [parent.clone()]);

    assert!(server.engine.status().boundary_events.contains_key(&parent));
}

#[test]
fn what_a_lagging_server_says_after_our_join_is_shown_however_shallow_it_is() {
    let mut story = story();
    let mut lagging = vec![story.last()];
    (0..10).for_each(|n| drop(story.model.add(message(FOUNDER, &n.to_string()))));
    let mut server = story.ada_joins();
    for n in 0..3 {
        lagging.push(story.model.add_after(message(MALLORY, &n.to_string()), &lagging[n..], &[]));
    }

    story.say(&mut server, message(FOUNDER, "the first to cite them"));
    server.resync(&story.model);

    assert_eq!(server.shown(Display::Live)[1..4], lagging[1..]);
    server.assert_agrees(&story.model);
}

#[test]
fn our_users_message_survives_a_parent_of_the_join_that_nobody_vouches_for() {
    let mut story = story();
    let mut server = story.ada_joins();
    let crate::Resync { join, join_parents, .. } = server.engine.status().resync.unwrap();
    story.forge(&mut server, &join_parents[0], message(MALLORY, "beside the join"));
    let hello = server.send(&mut story.model, message(ADA, "hello")).unwrap();

    server.supply_state(&story.model, &join);
    server.engine.set_aside(&join_parents[0]).unwrap();
    server.run();

    assert!(server.shown(Display::Live).contains(&hello));
}

#[test]
fn in_a_long_resync_our_users_build_on_an_assumed_state_once_the_resident_has_and_not_before() {
    let mut story = story();
    let beside = story.model.add_after(message(MALLORY, "beside the join"), &[story.last()], &[]);
    let boundary_event = story.model.add_after(message(MALLORY, "old"), &[beside], &[]);
    let branch = story.model.order.split_off(story.model.order.len() - 2);
    story.model.add(message(FOUNDER, "deep enough"));
    let mut server = story.ada_joins();
    let join = story.last();
    story.model.order.extend(branch);
    server.push(&story.model, &boundary_event);
    for n in 0..40 {
        story.say(&mut server, topic(MALLORY, &n.to_string()));
    }
    story.say(&mut server, message(MALLORY, "take it from me"));

    let wary = server.send(&mut story.model, message(ADA, "hello")).unwrap();
    assert_eq!(story.model[&wary].event.prev_events(), [join]);

    let vouching = story.say(&mut server, message(FOUNDER, "welcome"));
    let current = server.send(&mut story.model, message(ADA, "thanks")).unwrap();
    assert_eq!(story.model[&current].event.prev_events(), [vouching]);

    server.resync(&story.model);
    server.assert_agrees(&story.model);
    assert!(story.withdrawn(&server).is_empty());
}

#[test]
fn a_list_restated_beside_an_earlier_one_makes_the_same_state_unless_that_one_fell_short() {
    let mut story = story();
    let old = story.model.current();
    story.model.add(topic(FOUNDER, "Welding"));
    story.model.add(member(ADA, ADA, "join"));
    let new = story.model.current();
    let mut server = story.present_throughout();
    let hashes = |state: &WholeState| {
        BTreeSet::from_iter(state.values().map(|id| story.model[id].event.hash()))
    };
    let base = full(server.make_state(&story.model, &old));
    let (view, ids) = (server.view(), StateIds::Whole(hashes(&new)));

    let short = view.restate(&ids, &StateIds::Whole(hashes(&old)), base).unwrap().unwrap();
    let edits = |ids| view.edits_towards(base.state(), ids).unwrap().unwrap();
    assert!(matches!(&short, StateIds::Relative { added, .. } if added.len() == 2));
    assert_eq!(edits(&short), edits(&ids));

    let with_more_than_the_state = StateIds::Whole(&hashes(&old) | &hashes(&new));
    assert_eq!(view.restate(&ids, &with_more_than_the_state, base).unwrap(), None);
}
