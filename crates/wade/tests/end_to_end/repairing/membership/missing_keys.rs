//! Members whose server is gone before we have its key.

use ruma::{OwnedEventId, OwnedRoomId};
use serde_json::json;
use tokio::{runtime::Runtime, task::spawn_blocking};
use wade_rooms::{Authenticity, Rooms};
use wade_store::{Batch, Store};

use super::{Member, Scene};
use crate::{
    harness::{Puppet, Speaks, World, escape, eventually},
    joining::{Pen, converge, has_membership, pdu, promote, push},
};

/// The hub has no witness to ask for the key, so it must have fetched that beforehand.
#[tokio::test]
async fn a_moderator_who_came_and_died_while_the_founder_was_away_counts_there_too() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    other.gets(room, &promote(&hub.user, room, &home.user.id).await).await;
    let is_asked = async || home.gate.requests().into_iter().find(|line| line.contains("/key/"));
    eventually("the hub fetches the key", is_asked).await;
    other.gets(room, &hub.user.say(room, "Back soon").await).await;
    hub.server.stop().await;
    home.user.join(room, other.name()).await;
    let last_words = home.user.say(room, "Last words").await;
    other.gets(room, &last_words).await;
    home.server.kill();

    hub.server.start().await;

    hub.gets(room, &last_words).await;
    converge(&hub.user, &other.user, room).await;
}

/// Only a member that is no witness has ever had the key, or a witness has the events and has lost
/// the key. The hub cannot tell them from forgeries, so it goes on without them.
#[tokio::test]
async fn the_room_goes_on_without_a_member_whose_key_neither_we_nor_a_witness_have() {
    for is_witness in [false, true] {
        let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
        if is_witness {
            other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
            other.gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
        }
        hub.server.stop().await;
        home.user.join(room, other.name()).await;
        let last_words = home.user.say(room, "Last words").await;
        other.gets(room, &last_words).await;
        home.server.kill();
        let bob = other.server.user("bob").await;
        bob.join(room, other.name()).await;

        hub.server.start().await;

        has_membership(&hub.user, room, &bob, "join").await;
        let mut theirs = other.user.state(room).await;
        theirs.remove(&("m.room.member".to_owned(), home.user.id.clone())).unwrap();
        assert_eq!(hub.user.state(room).await, theirs);
        hub.user.event(room, &escape(&last_words)).await.refused(404, "M_NOT_FOUND");

        home.server.start().await;
        hub.gets(room, &last_words).await;
        converge(&hub.user, &other.user, room).await;
    }
}

/// There are so many that the whole state is fetched, and not each by itself.
#[tokio::test]
async fn the_room_goes_on_without_hundreds_of_members_whose_key_nobody_has() {
    let Scene { world, room, hub, other, home } = &mut Scene::new(Speaks::Wade).await;
    hub.server.stop().await;
    home.user.join(room, other.name()).await;
    let (identity, bridge) = (home.server.identity(), Puppet::in_place_of(world, &home.server));
    let pen = Pen::forging(&identity, "@nobody:here", &other.user, room).await;
    let pen = pen.citing_join_rules(&other.user).await;
    let mut parent = other.user.say(room, "Welcome").await;
    let joins = Vec::from_iter((0..520).map(|number| {
        let user = format!("@guest{number}:{}", home.name());
        let pen = pen.clone().of_user(&user).at_depth(1000 + number);
        let join =
            pen.event("m.room.member", Some(&user), json!({ "membership": "join" }), &parent);
        parent = join.id().to_string();
        pdu(&join)
    }));
    for some in joins.chunks(50) {
        push(&bridge, &other.server, some).await.ok();
    }
    other.gets(room, &parent).await;
    home.server.kill();
    let bob = other.server.user("bob").await;
    bob.join(room, other.name()).await;

    hub.server.start().await;

    has_membership(&hub.user, room, &bob, "join").await;
}

/// Every later event cites the moderator's power levels, which the hub cannot verify.
#[tokio::test]
async fn the_room_goes_on_without_the_levels_of_a_moderator_whom_we_cannot_reach() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    home.gate.hold("/key/");
    let mut levels = json!({ "users": { &home.user.id: 100 }, "events": { "m.room.topic": 0 } });
    other.gets(room, &hub.user.set_state(room, "m.room.power_levels", levels.clone()).await).await;
    hub.server.stop().await;
    home.gate.release();
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;
    levels["ban"] = 60.into();
    other.gets(room, &home.user.set_state(room, "m.room.power_levels", levels).await).await;
    home.server.kill();
    let topic = other.user.set_topic(room, "After").await;
    let message = other.user.say(room, "Still here").await;

    hub.server.start().await;

    hub.gets(room, &message).await;
    let slot = ("m.room.topic".to_owned(), String::new());
    let counts = async || (hub.user.state(room).await.get(&slot) == Some(&topic)).then_some(());
    eventually("the later topic counts", counts).await;
    let ours = hub.user.content(room, "m.room.power_levels").await.ok();
    assert_eq!((ours.get("ban"), &ours["users"][&home.user.id]), (None, &json!(100)));

    home.server.start().await;
    converge(&hub.user, &other.user, room).await;
}

#[tokio::test]
async fn a_pushed_join_counts_though_its_key_takes_a_month_to_come() {
    let world = World::on_sqlite();
    let (mut hub, far, relay) =
        tokio::join!(world.wade(), Member::new(&world, Speaks::PlainMatrix), Puppet::new(&world));
    let (ada, identity) = (hub.user("ada").await, far.server.identity());
    let room = &ada.create_public_room().await;
    relay.join(room, hub.name()).await;
    far.gate.forbid(&["/key/"]);
    let pen = Pen::forging(&identity, &far.user.id, &ada, room).await.citing_join_rules(&ada).await;
    let (parent, content) = (ada.say(room, "Hi").await, json!({ "membership": "join" }));
    let join = pen.event("m.room.member", Some(&far.user.id), content, &parent);
    push(&relay, &hub, &[pdu(&join)]).await.ok();
    hub.stop().await;
    let (store, mut batch) = (Store::open_in(&hub.data_dir()).unwrap(), Batch::default());
    let mut ticket = store.parked().unwrap().remove(0);
    batch.dequeue(&ticket);
    ticket.since.0 -= (30 * 86_400_000_u32).into();
    batch.queue_for_key(&ticket, join.json());
    // As old, and enough to fill the relay's quota.
    for n in 0..wade_limits::members::AWAITING_KEYS.each {
        let other = pen.message(&n.to_string(), &parent);
        ticket.event = other.hash();
        batch.queue_for_key(&ticket, other.json());
    }
    store.commit(batch).await.unwrap();
    drop(store);
    let asked = far.gate.requests().len();
    hub.start().await;
    let is_sought = async || (far.gate.requests().len() > asked).then_some(());
    eventually("the key is sought again", is_sought).await;
    let late = pen.message("Still no key", &parent);
    let is_taken = async || (push(&relay, &hub, &[pdu(&late)]).await.status == 200).then_some(());
    eventually("the old events have given up their places", is_taken).await;
    hub.stop().await;
    let kept = Store::open_in(&hub.data_dir()).unwrap().parked().unwrap().len();
    assert_eq!(kept, wade_limits::members::AWAITING_KEYS.each + 2);

    far.gate.forbid(&[]);
    hub.start().await;

    has_membership(&ada, room, &far.user, "join").await;
}

/// A founder is never supplied a state, so no check of one can come upon the key. The join is marked
/// in its database, as a witness that lacked it would have had it marked.
#[tokio::test]
async fn the_key_of_a_forgery_is_sought_even_if_no_state_is_being_checked() {
    let world = World::on_sqlite();
    let (mut hub, far) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    far.join(room, hub.name()).await;
    let slot = ("m.room.member".to_owned(), far.user().to_string());
    let join = ada.state(room).await[&slot].clone();
    hub.stop().await;
    let (folder, identity) = (hub.data_dir(), hub.identity());
    let (room_id, id) =
        (OwnedRoomId::try_from(&**room).unwrap(), join.parse::<OwnedEventId>().unwrap());
    let mark = async move {
        let rooms = Rooms::open(Store::open_in(&folder).unwrap(), identity.into()).await.unwrap();
        let room = rooms.get(&room_id).unwrap();
        let join = room.read(move |view| view.find(&id)).await.unwrap().unwrap();
        room.authenticate(join.index, Authenticity::Forged).await.unwrap();
        room.until(|status| status.is_steady && !status.forgeries.is_empty()).await;
        assert!(!room.read(move |view| view.is_joined(join.sender())).await.unwrap());
    };
    // The room's tasks end with this runtime, and let go of the database.
    spawn_blocking(|| Runtime::new().unwrap().block_on(mark)).await.unwrap();

    hub.start().await;

    hub.logs("its key has turned up").await;
    let counts = async || (ada.state(room).await.get(&slot) == Some(&join)).then_some(());
    eventually("the join counts again", counts).await;
}
