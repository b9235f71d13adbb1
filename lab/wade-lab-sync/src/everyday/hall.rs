//! An encrypted room, whose members have a device each.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::run::{Run, each, percentile, texts};
use crate::client::Client;

const ROUNDS: usize = 5;

pub(super) async fn play(run: &mut Run) -> Result<()> {
    let users = &run.users(100 * run.scale).await?;
    let encryption =
        json!({ "type": "m.room.encryption", "content": { "algorithm": "m.megolm.v1.aes-sha2" } });
    let room = &users[0].create_room_with(json!({ "initial_state": [encryption] })).await?;
    each(users.len() - 1, async |nth| users[nth + 1].join(room).await).await?;
    each(users.len(), async |nth| users[nth].post("/v3/keys/upload", keys_of(&users[nth])).await)
        .await?;
    let for_all = |value: &dyn Fn(&Client) -> Value| {
        Value::from_iter(users.iter().map(|it| (&it.id, value(it))))
    };

    run.time("/members", 20, async |nth| {
        let members = users[nth].get(&format!("/v3/rooms/{room}/members")).await?;
        ensure!(texts(&members["chunk"], "/state_key").len() == users.len());
        Ok(())
    })
    .await;
    run.time("/keys/query", 20, async |nth| {
        let keys = users[nth]
            .post("/v3/keys/query", json!({ "device_keys": for_all(&|_| json!([])) }))
            .await?;
        ensure!(users.iter().all(|it| keys["device_keys"][&it.id][&it.device]["user_id"] == it.id));
        Ok(())
    })
    .await;
    let mut given = HashSet::new();
    run.time("/keys/claim", ROUNDS, async |nth| {
        let wanted = for_all(&|it| json!({ &it.device: "signed_curve25519" }));
        let keys = users[nth].post("/v3/keys/claim", json!({ "one_time_keys": wanted })).await?;
        for user in users {
            let key =
                keys["one_time_keys"][&user.id][&user.device].as_object().context("no key")?;
            ensure!(given.insert((&user.id, key.keys().next().cloned())), "a key was given twice");
        }
        Ok(())
    })
    .await;
    let mut sent = Vec::new();
    run.time("to-device, to all", 10, async |nth| {
        sent.push(format!("{nth:800}"));
        let messages = json!({ "messages": for_all(&|it| json!({ &it.device: { "ciphertext": sent[nth] } })) });
        users[0].call(Method::PUT, &format!("/v3/sendToDevice/m.room.encrypted/{nth}"), messages).await.map(drop)
    })
    .await;
    for user in users.iter().step_by(users.len() / 10) {
        let answer: Value = serde_json::from_str(&user.clone().first_sync().await?)?;
        ensure!(texts(&answer["to_device"]["events"], "/content/ciphertext") == sent);
    }
    push(run, users, room).await
}

/// Servers pass keys on without checking them.
fn keys_of(Client { id, device, .. }: &Client) -> Value {
    let (key, signing) = ("A".repeat(43), format!("ed25519:{device}"));
    let signatures = json!({ id: { &signing: "A".repeat(86) } });
    let once = |nth| {
        (format!("signed_curve25519:k{nth}"), json!({ "key": key, "signatures": signatures }))
    };
    json!({
        "one_time_keys": Value::from_iter((0..ROUNDS).map(once)),
        "device_keys": {
            "user_id": id, "device_id": device, "signatures": signatures,
            "algorithms": ["m.olm.v1.curve25519-aes-sha2", "m.megolm.v1.aes-sha2"],
            "keys": { signing: key, format!("curve25519:{device}"): key },
        },
    })
}

/// From the start of a send until the gateway has been told of it for every other member.
async fn push(run: &mut Run, users: &[Client], room: &str) -> Result<()> {
    let (listener, (tell, mut told)) =
        (TcpListener::bind("127.0.0.1:0").await?, mpsc::unbounded_channel());
    let (url, mut gateway) =
        (format!("http://{}/_matrix/push/v1/notify", listener.local_addr()?), JoinSet::new());
    gateway.spawn(serve_gateway(listener, tell));
    let others = &users[1..];
    let set_pusher = async |nth: usize| {
        let pusher = json!({
            "kind": "http", "app_id": "lab", "pushkey": others[nth].id, "lang": "en", "app_display_name": "Lab",
            "device_display_name": "Phone", "data": { "format": "event_id_only", "url": url },
        });
        others[nth].post("/v3/pushers/set", pusher).await
    };
    each(others.len(), set_pusher).await?;
    let mut times = Vec::new();
    for _ in 0..ROUNDS {
        // A server may gather what comes in quick succession.
        sleep(Duration::from_millis(600)).await;
        let (start, mut due) =
            (Instant::now(), HashSet::<_>::from_iter(others.iter().map(|it| it.id.clone())));
        let content =
            json!({ "algorithm": "m.megolm.v1.aes-sha2", "ciphertext": "x", "session_id": "s" });
        let event = users[0].send(room, "m.room.encrypted", content).await?;
        while !due.is_empty() {
            let next = timeout(Duration::from_mins(1), told.recv()).await.ok().flatten();
            let notification: Value =
                next.with_context(|| format!("{} pushes have not come", due.len()))?;
            if notification["event_id"] == event {
                let keys = texts(&notification["devices"], "/pushkey");
                ensure!(keys.iter().all(|key| due.remove(key)), "an event was pushed twice");
            }
        }
        times.push(start.elapsed());
    }
    run.note("push, to all", percentile(times, 50));
    Ok(())
}

async fn serve_gateway(listener: TcpListener, tell: mpsc::UnboundedSender<Value>) {
    let mut connections = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        let tell = tell.clone();
        let answer = move |request: Request<Incoming>| {
            let tell = tell.clone();
            async move {
                let mut body: Value = serde_json::from_slice(&request.collect().await?.to_bytes())?;
                tell.send(body["notification"].take())?;
                anyhow::Ok(Response::new(Full::<Bytes>::from(r#"{"rejected":[]}"#)))
            }
        };
        connections.spawn(
            http1::Builder::new().serve_connection(TokioIo::new(stream), service_fn(answer)),
        );
    }
}
