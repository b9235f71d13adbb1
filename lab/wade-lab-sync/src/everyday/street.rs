//! Many small rooms, and a reader who is in them all.

use anyhow::{Result, ensure};
use http::Method;
use serde_json::{Value, json};

use super::run::{Run, each, ms, parameter, search, sentence, texts, uneven};
use crate::client::Client;

pub(super) async fn play(run: &mut Run) -> Result<()> {
    let count = 100 * run.scale;
    let (hosts, mut reader) = (run.users(count / 5).await?, run.users(1).await?.remove(0));
    let host = |room: usize| &hosts[room % hosts.len()];
    // A server at a URL may have the rooms of other runs.
    let tag = rand::random::<u32>();
    let options = |room| json!({ "name": format!("room {tag}.{room}."), "visibility": "public" });
    let create = async |room| host(room).create_room_with(options(room)).await;
    let rooms = &run.rate("rooms created a second", count, create).await?;
    let invite = async |room: usize| {
        host(room)
            .post(&format!("/v3/rooms/{}/invite", rooms[room]), json!({ "user_id": reader.id }))
            .await
    };
    run.rate("invites a second", count, invite).await?;
    run.rate("joins a second", count, async |room| reader.join(&rooms[room]).await).await?;
    let chat = async |nth| {
        let room = uneven(nth, count, 1);
        host(room).say(&rooms[room], &sentence(nth)).await
    };
    run.rate("sends a second, in many rooms", 10 * count, chat).await?;
    let last = each(count, async |room| host(room).say(&rooms[room], &format!("tag{room}x")).await)
        .await?;

    run.time("first sync", 10, async |_| {
        let answer: Value = serde_json::from_str(&reader.first_sync().await?)?;
        let timeline = |room: &String| {
            texts(&answer["rooms"]["join"][room]["timeline"]["events"], "/event_id")
        };
        ensure!(rooms.iter().zip(&last).all(|(room, last)| timeline(room).last() == Some(last)));
        // Some servers keep a device's last answer.
        reader.sync(0).await.map(drop)
    })
    .await;
    run.time("a send and the next sync", 50, async |nth| {
        let room = uneven(nth, count, 1);
        let event = host(room).say(&rooms[room], "News").await?;
        ensure!(reader.sync(5000).await?.contains(&event));
        Ok(())
    })
    .await;
    let newest = host(7).say(&rooms[7], "The latest").await?;
    run.time("first sliding sync", 20, async |nth| {
        let state = [["m.room.name", ""], ["m.room.encryption", ""], ["m.room.member", "$LAZY"]];
        let list = json!({ "ranges": [[0, 19]], "timeline_limit": 1, "required_state": state });
        let request = json!({ "conn_id": nth.to_string(), "lists": { "all": list } });
        let answer = reader.post("/unstable/org.matrix.simplified_msc3575/sync", request).await?;
        ensure!(answer["lists"]["all"]["count"] == count);
        ensure!(answer["rooms"][&rooms[7]]["timeline"][0]["event_id"] == newest);
        Ok(())
    })
    .await;
    run.time("search across rooms", 20, async |room| {
        ensure!(search(&reader, &format!("tag{room}x"), json!({})).await? == last[room..=room]);
        Ok(())
    })
    .await;
    run.time("/notifications", 20, async |_| {
        let listed = texts(
            &reader.get("/v3/notifications?limit=20").await?["notifications"],
            "/event/event_id",
        );
        ensure!(listed.len() == 20 && listed[0] == newest);
        Ok(())
    })
    .await;
    run.time("public rooms, a page and a search", 20, async |room| {
        ensure!(
            texts(&reader.get("/v3/publicRooms?limit=50").await?["chunk"], "/room_id").len() == 50
        );
        let filter = json!({ "generic_search_term": options(room)["name"] });
        let found = reader.post("/v3/publicRooms", json!({ "filter": filter })).await?;
        ensure!(texts(&found["chunk"], "/room_id") == rooms[room..=room]);
        Ok(())
    })
    .await;
    walk_a_space(run, host(0), rooms).await?;
    rename(run, reader, rooms).await
}

async fn walk_a_space(run: &mut Run, user: &Client, rooms: &[String]) -> Result<()> {
    let space = user.create_room_with(json!({ "creation_content": { "type": "m.space" } })).await?;
    let via = json!({ "via": [user.id.split_once(':').map(|(_, server)| server)] });
    for room in rooms {
        user.call(
            Method::PUT,
            &format!("/v3/rooms/{space}/state/m.space.child/{room}"),
            via.clone(),
        )
        .await?;
    }
    let mut all = [rooms, std::slice::from_ref(&space)].concat();
    all.sort_unstable();
    run.time("/hierarchy, all pages", 10, async |_| {
        let (mut found, mut from) = (Vec::new(), String::new());
        while found.is_empty() || !from.is_empty() {
            let page = user.get(&format!("/v1/rooms/{space}/hierarchy?limit=50{from}")).await?;
            found.extend(texts(&page["rooms"], "/room_id"));
            from = parameter("from", &page["next_batch"]);
            ensure!(!found.is_empty());
        }
        found.sort_unstable();
        ensure!(found == all);
        Ok(())
    })
    .await;
    Ok(())
}

async fn rename(run: &mut Run, mut user: Client, rooms: &[String]) -> Result<()> {
    user.sync(0).await?;
    let (start, mut unnamed) = (std::time::Instant::now(), rooms.to_vec());
    let path = format!("/v3/profile/{}/displayname", user.id);
    user.call(Method::PUT, &path, json!({ "displayname": "New" })).await?;
    run.note("a new name, until it is answered", ms(start.elapsed()));
    while !unnamed.is_empty() {
        ensure!(start.elapsed().as_secs() < 600, "{} rooms lack the new name", unnamed.len());
        let answer: Value = serde_json::from_str(&user.sync(5000).await?)?;
        let names = |room: &String| {
            texts(&answer["rooms"]["join"][room]["timeline"]["events"], "/content/displayname")
        };
        unnamed.retain(|room| names(room) != ["New"]);
    }
    run.note("a new name, until all rooms have it", ms(start.elapsed()));
    Ok(())
}
