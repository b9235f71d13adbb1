//! Heisenbridge, a real bridge to IRC, between Wade and a channel that the test itself serves.

use std::{fs, process::Command};

use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

use super::installed;
use crate::harness::{Port, Process, Server, User, World, eventually, in_time, texts};

/// The IRC server's end of the bridge's connection.
struct Irc(BufReader<TcpStream>);

impl Irc {
    async fn send(&mut self, line: &str) {
        self.0.write_all(format!("{line}\r\n").as_bytes()).await.unwrap();
    }

    /// What follows `start` in the next line that begins with it.
    async fn next(&mut self, start: &str) -> String {
        loop {
            let mut line = String::new();
            let read =
                in_time(&format!("the bridge sends {start}"), self.0.read_line(&mut line)).await;
            assert_ne!(read.unwrap(), 0, "the bridge has hung up");
            if let Some(rest) = line.trim_end().strip_prefix(start) {
                return rest.to_owned();
            }
        }
    }
}

/// Accepts the invite to a room that is not among those `known`.
async fn enter_new_room(user: &User, known: &[&str]) -> String {
    let room = user.sync_until("the bridge opens a room", |sync| {
        sync["rooms"]["invite"]
            .as_object()?
            .keys()
            .find(|it| !known.contains(&it.as_str()))
            .cloned()
    });
    let room = room.await;
    user.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
    room
}

/// Waits for a message that has `text` in it, and returns its sender.
async fn reads(user: &User, room: &str, text: &str) -> String {
    let find = async || {
        let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=50")).await.ok();
        let mut events = page["chunk"].as_array().unwrap().clone();
        events.retain(|it| it["content"]["body"].as_str().is_some_and(|it| it.contains(text)));
        texts(&events.into(), "/sender").pop()
    };
    eventually(&format!("{} reads \"{text}\"", user.id), find).await
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn messages_pass_both_ways_and_none_is_missed_across_a_crash() {
    let (world, port, nowhere) = (World::new(), Port::reserve(), Port::reserve());
    let folder = world.folder("heisenbridge");
    let heisenbridge = || {
        let mut command = Command::new(installed("bridge/bin/python"));
        command.env_clear().current_dir(&folder).args([
            "-m",
            "heisenbridge",
            "-v",
            "-c",
            "irc.yaml",
        ]);
        command.args(["-p", &port.address().port().to_string()]);
        command
    };
    assert!(heisenbridge().arg("--generate").output().unwrap().status.success());
    let (registration, cut_off) = (folder.join("irc.yaml"), folder.join("cut-off.yaml"));
    let [here, away] = [&port, &nowhere].map(|port| port.address().to_string());
    fs::write(&cut_off, fs::read_to_string(&registration).unwrap().replace(&here, &away)).unwrap();

    let mut server = Server::new(&world);
    server.set("appservices.registrations", [&registration]).start().await;
    let (ada, mut command) = (server.user("ada").await, heisenbridge());
    command.args(["--owner", &ada.id, &format!("http://{}", ada.address())]);
    let _bridge = Process::spawn(command, &folder.join("heisenbridge.log"));

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let control = enter_new_room(&ada, &[]).await;
    // The bridge drops what is said in a new room before it has saved that, and it greets afterwards.
    reads(&ada, &control, "Howdy, stranger!").await;
    ada.say(&control, "ADDNETWORK lab").await;
    reads(&ada, &control, "Network added").await;
    let irc_port = listener.local_addr().unwrap().port();
    ada.say(&control, &format!("ADDSERVER lab 127.0.0.1 {irc_port}")).await;
    reads(&ada, &control, "Server added").await;
    ada.say(&control, "OPEN lab").await;
    let network = enter_new_room(&ada, &[&control]).await;
    reads(&ada, &network, "Welcome to the network room").await;
    ada.say(&network, "CONNECT").await;

    let mut irc = Irc(BufReader::new(in_time("it connects", listener.accept()).await.unwrap().0));
    irc.next("CAP LS").await;
    irc.send(":lab CAP * LS :").await;
    irc.next("USER").await;
    irc.send(":lab 001 ada :Welcome").await;
    irc.send(":ada!ada@lab JOIN #weir").await;
    irc.send(":lab 353 ada = #weir :ada gus").await;
    irc.send(":lab 366 ada #weir :End of names").await;
    let channel = enter_new_room(&ada, &[&control, &network]).await;

    irc.send(":gus!gus@lab PRIVMSG #weir :Hello from IRC").await;
    let gus = reads(&ada, &channel, "Hello from IRC").await;
    assert_eq!(gus, format!("@irc_lab_gus:{}", server.name()));
    ada.say(&channel, "Hello from Matrix").await;
    assert_eq!(irc.next("PRIVMSG #weir :").await, "Hello from Matrix");

    // With the other registration Wade cannot reach the bridge, so these are owed when it crashes.
    server.set("appservices.registrations", [&cut_off]).crash_and_restart().await;
    for text in ["One", "Two", "Three"] {
        ada.say(&channel, text).await;
    }
    server.set("appservices.registrations", [&registration]).crash_and_restart().await;
    ada.say(&channel, "Four").await;
    for text in ["One", "Two", "Three", "Four"] {
        assert_eq!(irc.next("PRIVMSG #weir :").await, text);
    }
    irc.send(":gus!gus@lab PRIVMSG #weir :I have all four").await;
    reads(&ada, &channel, "I have all four").await;
}
