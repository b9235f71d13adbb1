//! What a user's rooms add to the cost of their syncs.

use std::time::Duration;

use anyhow::Result;

use crate::{client::Client, server::Server};

/// The two users take turns, so that both meet the same machine.
const ROUNDS: u32 = 5;
const EMPTY_SYNCS: u32 = 4000;
const FIRST_SYNCS: u32 = 5;

pub(crate) async fn measure(server: &Server, rooms: usize) -> Result<()> {
    let mut users = [user_in(server, 1).await?, user_in(server, rooms).await?];
    let mut empty = [Duration::ZERO; 2];
    for _ in 0..ROUNDS {
        for (user, total) in users.iter_mut().zip(&mut empty) {
            let before = server.cpu_time()?;
            for _ in 0..EMPTY_SYNCS {
                user.sync(0).await?;
            }
            *total += server.cpu_time()? - before;
        }
    }
    let [one, many] = empty.map(|total| total / (ROUNDS * EMPTY_SYNCS));
    let ratio = many.div_duration_f64(one);
    println!("CPU of an empty sync: {one:.0?} in 1 room, {many:.0?} in {rooms}: {ratio:.2} times");

    let before = server.cpu_time()?;
    for _ in 0..FIRST_SYNCS {
        users[1].first_sync().await?;
    }
    println!(
        "CPU of a first sync in {rooms} rooms: {:.0?}",
        (server.cpu_time()? - before) / FIRST_SYNCS
    );
    Ok(())
}

async fn user_in(server: &Server, rooms: usize) -> Result<Client> {
    let mut user = Client::register(server.address, 10).await?;
    for _ in 0..rooms {
        let room = user.create_room().await?;
        user.say(&room, "Hello").await?;
    }
    user.first_sync().await?;
    Ok(user)
}
