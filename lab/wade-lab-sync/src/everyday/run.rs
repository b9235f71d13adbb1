//! One scene's server and figures, and what all scenes do alike.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use crate::{
    client::{Client, escape},
    server::Server,
    site::Site,
};

pub(super) const AT_ONCE: usize = 16;
/// A request that is slow is not repeated for longer than this, after its third time.
const PATIENCE: Duration = Duration::from_secs(3);

pub(super) struct Run {
    pub site: Site,
    /// `None` if somebody else runs it.
    pub server: Option<Server>,
    pub scale: usize,
    pub figures: Vec<Figure>,
}

pub(super) struct Figure {
    pub name: &'static str,
    pub value: f64,
    /// What the first of several times took, when nothing was at hand.
    pub first: Option<f64>,
}

impl Run {
    pub(super) async fn users(&self, count: usize) -> Result<Vec<Client>> {
        each(count, async |_| Client::register(self.site.clone(), 20).await).await
    }

    pub(super) fn note(&mut self, name: &'static str, value: f64) {
        self.figures.push(Figure { name, value, first: None });
    }

    /// Repeats a `step` that checks its answer. Only its waits for the server count. If it fails, its
    /// figure is not a number.
    pub(super) async fn time(
        &mut self,
        name: &'static str,
        most: usize,
        mut step: impl AsyncFnMut(usize) -> Result<()>,
    ) {
        let (start, mut times) = (Instant::now(), Vec::new());
        for nth in (0..most).take_while(|&nth| nth < 3 || start.elapsed() < PATIENCE) {
            let before = self.site.waited();
            if let Err(error) = step(nth).await {
                eprintln!("{name}, at scale {}: {error:#}", self.scale);
                return self.note(name, f64::NAN);
            }
            times.push(self.site.waited() - before);
        }
        let first = times.first().copied().map(ms);
        self.figures.push(Figure { name, value: percentile(times, 50), first });
    }

    /// Notes how many steps are done in a second, several at once.
    pub(super) async fn rate<T>(
        &mut self,
        name: &'static str,
        count: usize,
        step: impl AsyncFn(usize) -> Result<T>,
    ) -> Result<Vec<T>> {
        let start = Instant::now();
        let all = each(count, step).await.context(name)?;
        self.note(name, count as f64 / start.elapsed().as_secs_f64());
        Ok(all)
    }
}

/// Does several steps at once, and gives their results in order.
pub(super) async fn each<T>(
    count: usize,
    step: impl AsyncFn(usize) -> Result<T>,
) -> Result<Vec<T>> {
    let numbered = async |nth| Ok::<_, anyhow::Error>((nth, step(nth).await?));
    let mut all: Vec<_> =
        stream::iter(0..count).map(numbered).buffer_unordered(AT_ONCE).try_collect().await?;
    all.sort_unstable_by_key(|(nth, _)| *nth);
    Ok(all.into_iter().map(|(_, result)| result).collect())
}

pub(super) fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1000.0
}

/// In milliseconds.
pub(super) fn percentile(mut times: Vec<Duration>, percent: usize) -> f64 {
    times.sort_unstable();
    times.get(times.len() * percent / 100).copied().map_or(f64::NAN, ms)
}

/// A number `k` below `count`, with a chance of about 1/(`k` + `offset`). The same for the same `seed`.
pub(super) fn uneven(seed: usize, count: usize, offset: usize) -> usize {
    let (chance, offset) = (StdRng::seed_from_u64(seed as u64).random::<f64>(), offset as f64);
    ((offset * ((1.0 + count as f64 / offset).powf(chance) - 1.0)) as usize).min(count - 1)
}

/// Some of 20,000 words, of which a few are common.
pub(super) fn sentence(seed: usize) -> String {
    (0..3 + uneven(seed, 60, 3))
        .map(|nth| format!("w{}x ", uneven(64 * seed + nth, 20_000, 1)))
        .collect()
}

/// The string at the JSON `pointer` in each item of `list` that has one.
pub(super) fn texts(list: &Value, pointer: &str) -> Vec<String> {
    let items = list.as_array().into_iter().flatten();
    items.filter_map(|item| Some(item.pointer(pointer)?.as_str()?.to_owned())).collect()
}

/// A part of a query, or nothing if there is no `token`.
pub(super) fn parameter(name: &str, token: &Value) -> String {
    token.as_str().map(|token| format!("&{name}={}", escape(token))).unwrap_or_default()
}

/// The IDs of the latest ten events that have the `term`, however many pages that takes.
pub(super) async fn search(user: &Client, term: &str, mut filter: Value) -> Result<Vec<String>> {
    filter["limit"] = 10.into();
    let criteria = json!({ "search_term": term, "order_by": "recent", "filter": filter });
    let (mut found, mut from) = (Vec::new(), String::new());
    loop {
        let request = json!({ "search_categories": { "room_events": criteria } });
        let answer = user.post(&format!("/v3/search?{from}"), request).await?;
        let page = &answer["search_categories"]["room_events"];
        found.extend(texts(&page["results"], "/result/event_id"));
        from = parameter("next_batch", &page["next_batch"]);
        if from.is_empty() || found.len() >= 10 {
            found.truncate(10);
            return Ok(found);
        }
    }
}
