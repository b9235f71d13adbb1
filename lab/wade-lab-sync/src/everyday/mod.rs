//! Times the requests that clients make every day, on any homeserver, and checks the answers.

mod archive;
mod hall;
mod photos;
mod run;
mod street;
mod town;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use http::Uri;
use tokio::net::lookup_host;

use self::run::{Figure, Run};
use crate::{
    server::{self, Server},
    site::Site,
};

#[derive(Args)]
pub(crate) struct Everyday {
    /// By default, all of them.
    scenes: Vec<Scene>,
    /// Each multiplies the scenes' sizes, and has a new server unless there is a URL.
    #[arg(long, value_delimiter = ',', default_value = "1,10")]
    scales: Vec<usize>,
    /// A test server that is running already, such as `http://127.0.0.1:8008`. It needs open registration,
    /// no rate limits, a directory that users may publish to, and leave to push to 127.0.0.1. It is left
    /// with thousands of accounts and rooms.
    #[arg(long)]
    url: Option<Uri>,
    /// Registers users with passwords, as Synapse demands.
    #[arg(long)]
    passwords: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Scene {
    /// A user in 100 small rooms: syncs, search, notifications, spaces, the directory, a new name.
    Street,
    /// A room of 10,000 events: sends, history, filters, search, threads, mentions.
    Archive,
    /// An encrypted room of 100 members: keys, to-device messages, push.
    Hall,
    /// Photographs of a megapixel.
    Photos,
    /// 1,800 users in 1,000 rooms: user search, waiting clients, a restart.
    Town,
}

impl Everyday {
    pub(crate) async fn measure(self, options: &server::Options) -> Result<()> {
        let scenes = if self.scenes.is_empty() { Scene::value_variants() } else { &self.scenes };
        println!(
            "| median ms unless marked, and the first time in brackets | at scales {:?} |",
            self.scales
        );
        let mut failures = 0;
        for scene in scenes {
            let mut columns = Vec::new();
            for &scale in &self.scales {
                let mut run = self.prepare(options, scale).await?;
                let outcome = match scene {
                    Scene::Street => street::play(&mut run).await,
                    Scene::Archive => archive::play(&mut run).await,
                    Scene::Hall => hall::play(&mut run).await,
                    Scene::Photos => photos::play(&mut run).await,
                    Scene::Town => town::play(&mut run).await,
                };
                outcome.with_context(|| format!("{scene:?}, at scale {scale}"))?;
                columns.push(run.figures);
            }
            print(&columns);
            failures += columns.iter().flatten().filter(|figure| figure.value.is_nan()).count();
        }
        ensure!(failures == 0, "{failures} of the requests failed, or had a wrong answer");
        Ok(())
    }

    async fn prepare(&self, options: &server::Options, scale: usize) -> Result<Run> {
        ensure!(scale > 0, "a scale is at least 1");
        let (address, server) = match &self.url {
            None => Server::start(options).await.map(|it| (it.address, Some(it)))?,
            Some(url) => {
                ensure!(url.scheme_str() == Some("http"), "the URL must begin with http://");
                let place =
                    format!("{}:{}", url.host().unwrap_or_default(), url.port_u16().unwrap_or(80));
                (lookup_host(place).await?.next().context("its host has no address")?, None)
            }
        };
        let mut site = Site::from(address);
        site.needs_passwords = self.passwords;
        Ok(Run { site, server, scale, figures: Vec::new() })
    }
}

/// A row for each request, with how many times the last scale's figure is the first's.
fn print(columns: &[Vec<Figure>]) {
    for (nth, smallest) in columns.first().into_iter().flatten().enumerate() {
        let row = Vec::from_iter(columns.iter().map(|column| &column[nth]));
        let cells = row.iter().map(|Figure { value, first, .. }| match first {
            Some(first) => format!("{value:8.1} ({first:6.1})"),
            None => format!("{value:17.1}"),
        });
        let growth = row[row.len() - 1].value / smallest.value;
        println!(
            "| {:40} | {} | {growth:4.1} times |",
            smallest.name,
            Vec::from_iter(cells).join(" | ")
        );
    }
}
