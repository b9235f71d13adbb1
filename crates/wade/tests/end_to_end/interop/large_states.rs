//! Synapse as the resident of a room whose state is too large to be listed for each branch.

use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send,
};

use super::{Synapse, agree_on_state};
use crate::{
    harness::{Puppet, Speaks, User, World},
    joining::{
        Pen, converge,
        plain_residents::{branches, enlarge},
        public_room,
    },
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn the_states_of_many_branches_follow_from_synapses_history_and_one_more_list() {
    let world = World::new();
    let ((hub, _hubs_gate), (synapse, gate), newcomer, puppet) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        Synapse::start(&world),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let (sam, via) = (User::register(synapse.client(), "sam").await, gate.address().to_string());
    enlarge(&ada, &room).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    sam.join(&room, hub.name()).await;
    converge(&sam, &ada, &room).await;
    let fork = ada.say(&room, "The last that all have heard").await;
    sam.sees(&room, &fork).await;
    // Or it might merge the branches.
    gate.shut_out(hub.name());
    let events = branches(pen, &ada, &fork).await;
    let (origin, now) = (puppet.identity.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
    let mut request = send::Request::new(TransactionId::new(), origin, now);
    request.pdus = events.iter().map(|event| event.json().to_owned()).collect();
    puppet.ask(&via, request).await.ok();
    sam.sees(&room, events[events.len() - 1].id().as_str()).await;

    bob.join(&room, &via).await;

    newcomer.logs("worked out states from a few lists").await;
    agree_on_state(&room, &sam, &bob).await;
    assert!(!newcomer.log().contains("does not follow from its earlier ones"));
}
