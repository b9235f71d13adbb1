//! A crowd of local users follows one room, while two others exchange direct messages.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::{
    runtime,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep_until},
};

use crate::{client::Client, server::Server};

/// Each message is its time of sending, in microseconds from the start, after this mark.
const MARK: &str = "sent@";
/// Enough connections that a slow send does not hold back the next ones.
const SPEAKERS: u32 = 64;
/// Element asks for about this many events of a room in each sync.
const TIMELINE_LIMIT: u32 = 20;

#[derive(Args)]
pub(crate) struct Crowd {
    #[arg(long, default_value_t = 2000)]
    followers: usize,
    /// Further members, who do not sync until the end.
    #[arg(long, default_value_t = 2)]
    away: usize,
    /// How many messages a second are sent into the crowd's room, however the server keeps up.
    #[arg(long, default_value_t = 1)]
    rate: u32,
    /// How long each of the two phases lasts: without the crowd's messages, and with them.
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

/// What the crowd has seen.
#[derive(Default)]
struct Seen {
    /// For each answer, how long its client had been kept from the room's news.
    delays: Vec<Duration>,
    limited: usize,
}

impl Crowd {
    pub(crate) async fn measure(self, server: &Server) -> Result<()> {
        let (address, length) = (server.address, Duration::from_secs(self.seconds.into()));
        let room = &Client::register(address, 1).await?.create_room().await?;
        let member = async |_| {
            let client = Client::register(address, TIMELINE_LIMIT).await?;
            client.join(room).await.map(|()| client)
        };
        let members = stream::iter(0..self.followers + self.away + SPEAKERS as usize).map(member);
        let mut followers: Vec<_> = members.buffer_unordered(32).try_collect().await?;
        let speakers = followers.split_off(self.followers + self.away);
        let away = followers.split_off(self.followers);

        let (origin, seen, mut tasks) = (Instant::now(), Arc::default(), JoinSet::new());
        for mut follower in followers {
            follower.first_sync().await?;
            tasks.spawn(follow(follower, origin, self.rate, Arc::clone(&seen)));
        }
        let idle = direct_messages(address, length).await?;
        let (cpu, start) = (server.cpu_time()?, Instant::now());
        let speaking =
            (0..).zip(speakers).map(|(nth, it)| self.speak(it, nth, room, origin, start));
        let (busy, _) = tokio::try_join!(direct_messages(address, length), try_join_all(speaking))?;
        let cores = (server.cpu_time()? - cpu).div_duration_f64(start.elapsed());
        if let Some(ended) = tasks.try_join_next() {
            return ended?;
        }

        let Seen { delays, limited } = std::mem::take(&mut *seen.lock().expect("nobody panics"));
        let (idle, busy, syncs) = (Spread::of(idle)?, Spread::of(busy)?, delays.len());
        println!("direct message, idle: {idle}\ndirect message, beside the crowd: {busy}");
        println!("direct message, p95: {:.2} times idle", busy.p95.div_duration_f64(idle.p95));
        println!("server: {cores:.2} cores, {} MiB at most", server.peak_memory_mib()?);
        if syncs > 0 {
            println!("crowd, send to sync: {}", Spread::of(delays)?);
            let each = length.mul_f64(cores) / u32::try_from(syncs)?;
            println!("crowd: {syncs} syncs, {limited} of them limited, {each:.0?} of CPU for each");
        }
        tasks.shutdown().await;
        for mut member in away.into_iter().take(2) {
            let start = Instant::now();
            member.first_sync().await?;
            println!("first sync of a member who was away: {:.1?}", start.elapsed());
        }
        Ok(())
    }

    /// Sends every [`SPEAKERS`]th message. Each carries the time at which it was due.
    async fn speak(
        &self,
        speaker: Client,
        nth: u32,
        room: &str,
        origin: Instant,
        start: Instant,
    ) -> Result<()> {
        for number in (nth..self.rate * self.seconds).step_by(SPEAKERS as usize) {
            let due = start + Duration::from_secs(number.into()) / self.rate;
            sleep_until(due).await;
            speaker.say(room, &format!("{MARK}{}", (due - origin).as_micros())).await?;
        }
        Ok(())
    }
}

/// An answer's delay is that of the oldest message that was new to the client, even if the answer
/// was limited and left that one out.
async fn follow(
    mut client: Client,
    origin: Instant,
    rate: u32,
    seen: Arc<Mutex<Seen>>,
) -> Result<()> {
    let mut newest_known = None;
    loop {
        let answer = client.sync(30_000).await?;
        let time = |text: &str| text.split_once('"')?.0.parse().ok().map(Duration::from_micros);
        let times = Vec::from_iter(answer.split(MARK).skip(1).filter_map(time));
        let Some(&oldest_shown) = times.iter().min() else { continue };
        let next_due = newest_known.map(|known| known + Duration::from_secs(1) / rate);
        let oldest = next_due.map_or(oldest_shown, |due| oldest_shown.min(due));
        newest_known = newest_known.max(times.into_iter().max());

        let mut seen = seen.lock().expect("nobody panics");
        seen.delays.push(origin.elapsed().saturating_sub(oldest));
        seen.limited += usize::from(answer.contains(r#""limited":true"#));
    }
}

/// From the start of each send to the end of the other user's sync. The two have a thread of their
/// own, so that they do not wait behind the crowd inside this program.
async fn direct_messages(address: SocketAddr, length: Duration) -> Result<Vec<Duration>> {
    let chat = async move {
        let (sender, mut reader) =
            (Client::register(address, 10).await?, Client::register(address, 10).await?);
        let room = sender.create_room().await?;
        reader.join(&room).await?;
        reader.first_sync().await?;
        let (end, mut latencies) = (Instant::now() + length, Vec::new());
        let mut due = Instant::now();
        while due < end {
            due += Duration::from_millis(rand::random_range(20..60));
            let send = async {
                // A message that a stall has held up counts from when it was due. Otherwise the
                // whole stall would be one sample.
                let is_late = Instant::now() > due;
                sleep_until(due).await;
                let start = if is_late { due } else { Instant::now() };
                sender.say(&room, "Hello").await.map(|_| start)
            };
            let read = async {
                while !reader.sync(30_000).await?.contains("Hello") {}
                Ok(Instant::now())
            };
            let (start, arrival) = tokio::try_join!(send, read)?;
            latencies.push(arrival - start);
        }
        Ok(latencies)
    };
    spawn_blocking(|| runtime::Builder::new_current_thread().enable_all().build()?.block_on(chat))
        .await?
}

struct Spread {
    p50: Duration,
    p95: Duration,
    p99: Duration,
    max: Duration,
}

impl Spread {
    fn of(mut times: Vec<Duration>) -> Result<Self> {
        times.sort_unstable();
        let max = *times.last().context("nothing was measured")?;
        let [p50, p95, p99] = [50, 95, 99].map(|percent| times[times.len() * percent / 100]);
        Ok(Self { p50, p95, p99, max })
    }
}

impl std::fmt::Display for Spread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { p50, p95, p99, max } = self;
        write!(f, "p50 {p50:.1?}, p95 {p95:.1?}, p99 {p99:.1?}, max {max:.1?}")
    }
}
