//! One long room. A tenth of it is replies in threads, and a tenth is reactions.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::run::{AT_ONCE, Run, each, parameter, search, sentence, texts, uneven};
use crate::client::{Client, escape};

pub(super) async fn play(run: &mut Run) -> Result<()> {
    let (count, users) = (10_000 * run.scale, run.users(AT_ONCE + 1).await?);
    let (reader, mut absent) = (&users[0], users[AT_ONCE].clone());
    let room = &reader.create_room().await?;
    each(AT_ONCE, async |nth| users[nth + 1].join(room).await).await?;
    let roots = each(count / 100, async |_| reader.say(room, "A question").await).await?;
    let root_of = |nth| &roots[uneven(nth, roots.len(), 1)];
    let is_file = |nth: usize| nth % (count / 20) == 8;
    let content = |nth: usize| {
        let mut content = json!({ "msgtype": "m.text", "body": sentence(nth) });
        let relation =
            |kind| json!({ "rel_type": kind, "event_id": root_of(nth), "key": nth.to_string() });
        match nth % 10 {
            0 => content["m.relates_to"] = relation("m.thread"),
            1 => content = json!({ "m.relates_to": relation("m.annotation") }),
            _ if nth == 2 => content["m.mentions"] = json!({ "user_ids": [users[AT_ONCE].id] }),
            _ if nth % (count / 10) == 7 => content["body"] = (sentence(nth) + "needle").into(),
            _ if is_file(nth) => content["url"] = "mxc://lab.test/file".into(),
            _ => {}
        }
        content
    };
    let send = async |nth: usize| {
        let kind = if nth % 10 == 1 { "m.reaction" } else { "m.room.message" };
        users[nth % AT_ONCE].send(room, kind, content(nth)).await
    };
    let sent = run.rate("sends a second, in one room", count, send).await?;

    // Everything else is checked against one whole scroll, the newest first.
    let all = scroll(reader, room, String::new(), json!({}), count).await?;
    let numbers = HashMap::<_, _>::from_iter(sent.iter().zip(0..));
    let numbers: Vec<usize> = all.iter().filter_map(|id| numbers.get(id).copied()).collect();
    ensure!(numbers.len() == count, "a scroll does not give what was sent");
    let those = |wanted: &dyn Fn(usize) -> bool| {
        Vec::from_iter(numbers.iter().filter(|&&nth| wanted(nth)).map(|&nth| sent[nth].clone()))
    };

    let (lazy, mut tokens) = (json!({ "lazy_load_members": true }), Vec::new());
    run.time("/context", 20, async |nth| {
        let (at, filter) = (count / 2 + nth * count / 50, escape(&lazy.to_string()));
        let path =
            format!("/v3/rooms/{room}/context/{}?limit=20&filter={filter}", escape(&all[at]));
        let around = reader.get(&path).await?;
        let before = texts(&around["events_before"], "/event_id");
        ensure!(!before.is_empty() && all[at + 1..].starts_with(&before));
        tokens.push((at + 1 + before.len(), parameter("from", &around["start"])));
        Ok(())
    })
    .await;
    run.time("/messages, far back", tokens.len(), async |nth| {
        let (at, from) = tokens[nth].clone();
        ensure!(scroll(reader, room, from, lazy.clone(), 50).await? == all[at..at + 50]);
        Ok(())
    })
    .await;
    let files = those(&is_file);
    run.time("/messages, ten files", 20, async |_| {
        let filter = json!({ "contains_url": true, "types": ["m.room.message"] });
        ensure!(scroll(reader, room, String::new(), filter, 10).await? == files[..10]);
        Ok(())
    })
    .await;

    let bodies = Vec::from_iter((0..count).map(|nth| content(nth)["body"].take()));
    for (name, is_rare) in [("search, a rare word", true), ("search, a common word", false)] {
        run.time(name, 20, async |nth| {
            let word = if is_rare { "needle".to_owned() } else { format!("w{}x", 100 + nth) };
            let expected = those(&|nth| bodies[nth].as_str().is_some_and(|it| it.contains(&word)));
            // Events that were sent at once may be dated in another order than they are shown in.
            let found = search(reader, &word, json!({ "rooms": [room] })).await?;
            let latest = &expected[..expected.len().min(13)];
            ensure!(found.len() == 10 && found.iter().all(|it| latest.contains(it)));
            ensure!((1..10).all(|nth| !found[..nth].contains(&found[nth])));
            Ok(())
        })
        .await;
    }

    let mut threads = HashMap::<_, Vec<_>>::new();
    for &nth in numbers.iter().filter(|&nth| nth % 10 == 0) {
        threads.entry(root_of(nth)).or_default().push(sent[nth].clone());
    }
    run.time("/relations", 50, async |_| {
        let path = format!("/v1/rooms/{room}/relations/{}/m.thread?limit=50", escape(&roots[0]));
        ensure!(texts(&reader.get(&path).await?["chunk"], "/event_id") == threads[&roots[0]][..50]);
        Ok(())
    })
    .await;
    run.time("/threads", 50, async |_| {
        let page = reader.get(&format!("/v1/rooms/{room}/threads?limit=25")).await?;
        let listed = texts(&page["chunk"], "/event_id");
        ensure!(listed.len() == 25);
        for (nth, root) in listed.iter().enumerate() {
            let told = &page["chunk"][nth]["unsigned"]["m.relations"]["m.thread"];
            let replies = threads.get(root).context("that is no thread")?;
            ensure!(
                told["count"] == replies.len() && told["latest_event"]["event_id"] == replies[0]
            );
        }
        Ok(())
    })
    .await;

    run.time("first sync, with all of it unread", 1, async |_| {
        let answer: Value = serde_json::from_str(&absent.first_sync().await?)?;
        ensure!(answer["rooms"]["join"][room]["unread_notifications"]["highlight_count"] == 1);
        Ok(())
    })
    .await;
    run.time("/notifications, one old mention", 10, async |_| {
        let page = absent.get("/v3/notifications?only=highlight").await?;
        ensure!(texts(&page["notifications"], "/event/event_id") == sent[2..=2]);
        Ok(())
    })
    .await;
    Ok(())
}

/// Pages back until it has the IDs of so many events, or has come to the room's beginning.
async fn scroll(
    user: &Client,
    room: &str,
    mut from: String,
    filter: Value,
    wanted: usize,
) -> Result<Vec<String>> {
    let (mut events, filter) = (Vec::new(), escape(&filter.to_string()));
    loop {
        let limit = (wanted - events.len()).min(500);
        let page = user
            .get(&format!("/v3/rooms/{room}/messages?dir=b&limit={limit}&filter={filter}{from}"))
            .await?;
        events.extend(texts(&page["chunk"], "/event_id"));
        from = parameter("from", &page["end"]);
        if from.is_empty() || events.len() >= wanted {
            return Ok(events);
        }
    }
}
