//! End-to-end encryption between matrix-js-sdk users on Wade and on Synapse.

use serde_json::json;

use super::{
    person::{Library::JsSdkWithEncryption, Person},
    synapse::Synapse,
};
use crate::harness::{Gate, Server, User, World, eventually, texts};

/// Its alias is `#vault`.
pub(super) async fn encrypted_room(creator: &mut Person) -> String {
    let room = creator.creates("vault", "12", json!({ "join_rule": "public" })).await;
    let content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    creator.account.set_state(&room, "m.room.encryption", content).await;
    creator.account.set_topic(&room, "Encrypted").await;
    creator.sees(&room, "the encryption", |view| view.topic.is_some()).await;
    room
}

/// Checks that the server holds `count` messages, and can read none.
pub(super) async fn assert_only_ciphertext(user: &User, room: &str, count: usize) {
    let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
    let types = texts(&page["chunk"], "/type");
    let count_of = |kind: &str| types.iter().filter(|it| *it == kind).count();
    assert_eq!((count_of("m.room.encrypted"), count_of("m.room.message")), (count, 0));
}

/// Wanda on Wade and Sam on Synapse, who have talked in an encrypted room.
struct Pair {
    world: World,
    wade: Server,
    synapse: Synapse,
    wanda: Person,
    sam: Person,
    room: String,
    _gates: [Gate; 2],
}

impl Pair {
    async fn new() -> Self {
        let world = World::new();
        let ((wade, wade_gate), (synapse, synapse_gate)) =
            tokio::join!(world.gated_wade(), Synapse::start_on_disk(&world));
        let (mut wanda, mut sam) = tokio::join!(
            Person::new(&world, wade.client(), "wanda", JsSdkWithEncryption),
            Person::new(&world, synapse.client(), "sam", JsSdkWithEncryption),
        );
        let room = encrypted_room(&mut sam).await;
        wanda.joins(&format!("#vault:{}", synapse_gate.address())).await;
        tells(&mut wanda, &mut [&mut sam], &room, "From Wade").await;
        tells(&mut sam, &mut [&mut wanda], &room, "From Synapse").await;
        Self { world, wade, synapse, wanda, sam, room, _gates: [wade_gate, synapse_gate] }
    }
}

/// `readers` are all the devices of one user. Nothing but the servers tells the sender of them.
pub(super) async fn tells(
    sender: &mut Person,
    readers: &mut [&mut Person],
    room: &str,
    text: &str,
) {
    sender.does("prepare_to_encrypt", json!({ "room": room })).await;
    sender.knows_devices(readers[0].id(), readers.len()).await;
    sender.says(room, text).await;
    for reader in readers {
        reader.reads(room, text).await;
    }
}

async fn sends_a_file(sender: &mut Person, reader: &mut Person, room: &str, name: &str) {
    let text = format!("A line of {name}\n").repeat(10_000);
    sender.does("send_encrypted_file", json!({ "room": room, "name": name, "text": text })).await;
    reader.reads(room, name).await;
    assert!(
        reader.does("open_encrypted_file", json!({ "room": room, "name": name })).await == text
    );
}

pub(super) async fn is_cross_signed_for(user: &mut Person, observer: &mut Person) {
    user.does("cross_sign", json!({})).await;
    let is_signed = async || (observer.knows_devices(user.id(), 1).await == [true]).then_some(());
    eventually("the other server's user sees the signature", is_signed).await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn messages_files_and_cross_signing_cross_servers() {
    let mut pair = Pair::new().await;
    let Pair { wanda, sam, room, .. } = &mut pair;
    is_cross_signed_for(wanda, sam).await;
    is_cross_signed_for(sam, wanda).await;
    sends_a_file(wanda, sam, room, "wandas.txt").await;
    sends_a_file(sam, wanda, room, "sams.txt").await;
    for person in [wanda, sam] {
        assert_only_ciphertext(&person.account, room, 4).await;
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_device_that_is_added_while_wade_is_down_can_read_and_be_read() {
    let mut pair = Pair::new().await;
    let Pair { world, wade, wanda, sam, room, .. } = &mut pair;
    wade.kill();
    let mut phone = Person::log_in(world, sam.account.clone(), "phone", JsSdkWithEncryption).await;
    wade.start().await;
    tells(wanda, &mut [sam, &mut phone], room, "To both").await;
    tells(&mut phone, &mut [wanda], room, "From the phone").await;
    sends_a_file(wanda, &mut phone, room, "later.txt").await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_device_that_is_added_while_synapse_is_down_can_read_and_be_read() {
    let mut pair = Pair::new().await;
    let Pair { world, wade, synapse, wanda, sam, room, .. } = &mut pair;
    synapse.kill();
    let mut phone =
        Person::log_in(world, wanda.account.clone(), "phone", JsSdkWithEncryption).await;
    wade.crash_and_restart().await;
    synapse.restart().await;
    tells(sam, &mut [wanda, &mut phone], room, "To both").await;
    tells(&mut phone, &mut [sam], room, "From the phone").await;
    sends_a_file(sam, &mut phone, room, "later.txt").await;
}
