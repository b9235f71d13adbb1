//! Many users in many rooms. A room has from 1 to about 130 members, and each user is in three or four.

use std::{
    collections::{BTreeSet, HashSet},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::json;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::run::{Run, each, ms, percentile, texts, uneven};
use crate::client::Client;

/// Each message is its time of sending, in microseconds from the start, after this mark.
const MARK: &str = "sent@";
const CHATTER: Duration = Duration::from_secs(10);

pub(super) async fn play(run: &mut Run) -> Result<()> {
    let (count, users) = (1000 * run.scale, &run.users(1800 * run.scale).await?);
    let rooms = &each(count, async |room| users[room].create_room().await).await?;
    let mut members = Vec::from_iter((0..count).map(|room| BTreeSet::from([room])));
    let seats =
        (0..3 * users.len()).map(|nth| (nth % users.len(), uneven(nth, count, count / 100)));
    let seats = Vec::from_iter(seats.filter(|&(user, room)| members[room].insert(user)));
    each(seats.len(), async |nth| users[seats[nth].0].join(&rooms[seats[nth].1]).await).await?;

    for (name, letters) in
        [("user search, a whole name", usize::MAX), ("user search, two letters", 2)]
    {
        run.time(name, 20, async |nth| {
            let (sought, room) =
                seats.iter().filter(|(_, room)| *room != 0).nth(nth).context("no seat")?;
            let name = users[*sought].id[1..].split(':').next().unwrap_or_default();
            let term = &name[..name.len().min(letters)];
            let found = users[*room]
                .post("/v3/user_directory/search", json!({ "search_term": term }))
                .await?;
            let found = texts(&found["results"], "/user_id");
            ensure!(found.iter().all(|id| id[1..].starts_with(term)));
            ensure!(found.contains(&users[*sought].id) || term != name && found.len() >= 10);
            Ok(())
        })
        .await;
    }

    let (origin, (tell, mut told), mut waiting) =
        (Instant::now(), mpsc::unbounded_channel(), JoinSet::new());
    let first_sync = async |nth: usize| {
        let mut user = users[nth].clone();
        user.first_sync().await.map(|_| user)
    };
    for user in each(users.len(), first_sync).await? {
        waiting.spawn(follow(user, origin, tell.clone()));
        // A listener's backlog is short.
        sleep(Duration::from_micros(200)).await;
    }
    let messages = 30 * run.scale;
    let seat = |nth: usize| seats[nth * seats.len() / messages];
    let speak = async |nth: usize| {
        sleep(CHATTER * nth as u32 / messages as u32).await;
        users[seat(nth).0]
            .say(&rooms[seat(nth).1], &format!("{MARK}{}", origin.elapsed().as_micros()))
            .await
    };
    try_join_all((0..messages).map(speak)).await?;
    let (due, mut delays) = ((0..messages).map(|nth| members[seat(nth).1].len()).sum(), Vec::new());
    while delays.len() < due {
        let delay = timeout(Duration::from_secs(30), told.recv()).await.ok().flatten();
        waiting.try_join_next().transpose()?.transpose()?;
        delays.push(
            delay.with_context(|| format!("{} of {due} deliveries have come", delays.len()))?,
        );
    }
    run.note("all users wait: send to sync, p99", percentile(delays, 99));
    waiting.shutdown().await;

    let Some(server) = &mut run.server else { return Ok(()) };
    let (memory, start) = (server.peak_memory_mib()?, Instant::now());
    server.restart().await?;
    let event = users[0].say(&rooms[0], "Back again").await?;
    ensure!(users[0].clone().first_sync().await?.contains(&event));
    run.note("all users wait: MiB at most", memory as f64);
    run.note("a restart, a send and a sync", ms(start.elapsed()));
    Ok(())
}

/// Tells how long each message has taken to come, and fails if one comes twice.
async fn follow(
    mut user: Client,
    origin: Instant,
    tell: mpsc::UnboundedSender<Duration>,
) -> Result<()> {
    let mut seen = HashSet::new();
    loop {
        // The waits do not all end together.
        for text in user.sync(rand::random_range(15_000..30_000)).await?.split(MARK).skip(1) {
            let sent = text.split('"').next().unwrap_or_default().parse()?;
            ensure!(seen.insert(sent), "a message has come twice");
            tell.send(origin.elapsed().saturating_sub(Duration::from_micros(sent)))?;
        }
    }
}
