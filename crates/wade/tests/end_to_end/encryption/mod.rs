//! End-to-end encryption, as far as a server has a part in it.

mod backups;
mod cross_signing;
mod device_lists;
mod keys;
mod lost_disks;
mod lost_syncs;
mod to_device;

use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send,
};
use serde_json::{Value, json};

use crate::harness::{Answer, Puppet, Server, User, in_time, texts};

/// Device keys for `user`'s device, told apart by `key`.
fn device_keys(user: &User, key: &str) -> Value {
    json!({
        "user_id": user.id,
        "device_id": user.device_id,
        "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
        "keys": { format!("ed25519:{}", user.device_id): key },
        "signatures": {},
    })
}

pub(crate) async fn upload_device_keys(user: &User, key: &str) {
    user.post("/keys/upload", json!({ "device_keys": device_keys(user, key) })).await.ok();
}

async fn query(asker: &User, about: &User) -> Value {
    asker.post("/keys/query", json!({ "device_keys": { &about.id: [] } })).await.ok()
}

/// The key that `asker` is told for `about`'s device.
pub(crate) async fn key_of(asker: &User, about: &User) -> Option<String> {
    let device = &query(asker, about).await["device_keys"][&about.id][&about.device_id];
    device["keys"][format!("ed25519:{}", about.device_id)].as_str().map(str::to_owned)
}

/// The ID of the key that `asker` is given for `from`'s device.
async fn claim(asker: &User, from: &User) -> Option<String> {
    let wanted = json!({ "one_time_keys": { &from.id: { &from.device_id: "signed_curve25519" } } });
    let claimed = asker.post("/keys/claim", wanted).await.ok();
    claimed["one_time_keys"][&from.id][&from.device_id].as_object()?.keys().next().cloned()
}

fn keys_named(names: impl IntoIterator<Item = impl ToString>) -> Value {
    let key = |name: String| (format!("signed_curve25519:{name}"), json!({ "key": name }));
    Value::from_iter(names.into_iter().map(|name| key(name.to_string())))
}

async fn encrypted_room(creator: &User) -> String {
    let content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    let state = json!([{ "type": "m.room.encryption", "content": content }]);
    creator
        .create_room(json!({ "preset": "public_chat", "name": "Vault", "initial_state": state }))
        .await
}

async fn push_edu(from: &Puppet, to: &Server, edu_type: &str, content: Value) -> Answer {
    let (origin, now) = (from.identity.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
    let mut request = send::Request::new(TransactionId::new(), origin, now);
    request.edus =
        serde_json::from_value(json!([{ "edu_type": edu_type, "content": content }])).unwrap();
    from.ask(to.name(), request).await
}

/// One device's syncs, each of which follows on from the last.
struct Syncs<'u> {
    user: &'u User,
    since: String,
}

impl<'u> Syncs<'u> {
    async fn from_now(user: &'u User) -> Self {
        Self { user, since: user.token_now().await }
    }

    async fn next(&mut self) -> Value {
        let sync = self.user.sync(Some(&self.since)).await;
        self.since = sync["next_batch"].as_str().unwrap().to_owned();
        sync
    }

    /// Syncs until `user` is in the `changed` or `left` list, and returns all who were so far.
    async fn until_listed(&mut self, list: &str, user: &str) -> Vec<String> {
        let (what, mut listed) = (format!("{} has {user} in `{list}`", self.user.id), Vec::new());
        in_time(&what, async {
            while !listed.iter().any(|id| id == user) {
                listed.extend(texts(&self.next().await["device_lists"][list], ""));
            }
        })
        .await;
        listed
    }

    /// Syncs until the message with the text `last` has come, and returns the texts so far.
    async fn until_message(&mut self, last: &str) -> Vec<String> {
        let (what, mut received) = (format!("{} receives {last}", self.user.id), Vec::new());
        in_time(&what, async {
            while !received.iter().any(|text| text == last) {
                received.extend(texts(&self.next().await["to_device"]["events"], "/content/text"));
            }
        })
        .await;
        received
    }
}
