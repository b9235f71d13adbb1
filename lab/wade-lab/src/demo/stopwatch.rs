//! The two figures of a run with one join, read straight off its history.
//!
//! The checker gives the same for any run, but only after it has judged every event of the room,
//! which at full size takes longer than a person watching a demo should wait.

use std::{
    collections::HashSet,
    fmt,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use wade_lab_check::history::{Id, Members, Record, RoomUpdate, Time};

/// How long after the join was due each thing happened.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Splits {
    joined: Duration,
    sent: Duration,
    read: Duration,
    heard: Duration,
    full_state: Duration,
}

impl Splits {
    pub(super) fn read(history: &Path) -> Result<Self> {
        let lines = BufReader::new(File::open(history)?).lines();
        let records = lines.map(|line| Ok(serde_json::from_str(&line?)?));
        Self::of(&records.collect::<Result<Vec<_>>>()?)
    }

    /// Takes it that the stand-ins do all the talking, and that none of them is a resident.
    fn of(history: &[Record]) -> Result<Self> {
        let join = history.iter().find_map(|record| match record {
            Record::Join(join) if join.outcome.is_ok() => Some(join),
            _ => None,
        });
        let join = join.context("the join failed")?;
        let hello = history.iter().find_map(|record| match record {
            Record::Sent(it) if it.user == join.user => Some((it.outcome.clone().ok()?, it.done)),
            _ => None,
        });
        let (hello, sent) = hello.context("the newcomer could not send")?;
        let news: HashSet<Id> = (history.iter())
            .filter_map(|record| match record {
                Record::Publish(it) if it.due >= join.due => Some(it.event),
                _ => None,
            })
            .collect();

        let witness = join.witness.as_deref().context("nobody was listening")?;
        let delivered = history.iter().find_map(|record| match record {
            Record::Delivery(it) if it.to == witness && it.events.contains(&hello) => Some(it.at),
            _ => None,
        });
        let heard = delivered.or(first_sync(history, witness, |it| it.timeline.contains(&hello)));
        let shown =
            |wanted: &dyn Fn(&RoomUpdate) -> bool| first_sync(history, &join.server, wanted);
        let read = shown(&|it| it.timeline.iter().any(|id| news.contains(id)));
        let full_state = shown(&|it| it.partial != Some(true));
        Ok(Self {
            joined: join.done.since(join.due),
            sent: sent.since(join.due),
            read: read.context("the newcomer was shown no new message")?.since(join.due),
            heard: heard.context("the newcomer's message did not arrive")?.since(join.due),
            full_state: full_state.context("full state never came")?.since(join.due),
        })
    }
}

/// When a server's lazy-loading client was first given a `wanted` update.
fn first_sync(
    history: &[Record],
    server: &str,
    wanted: impl Fn(&RoomUpdate) -> bool,
) -> Option<Time> {
    let client = history.iter().find_map(|record| match record {
        Record::Client(it) if it.server == server && it.members == Members::Lazy => Some(it.id),
        _ => None,
    })?;
    history.iter().find_map(|record| match record {
        Record::Synced(it) if it.client == client && wanted(it.room.as_ref()?) => Some(it.at),
        _ => None,
    })
}

impl fmt::Display for Splits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { joined, sent, read, heard, full_state } = *self;
        let lines = [
            ("Time to speak", joined.max(sent).max(read).max(heard)),
            ("  the join returned", joined),
            ("  a first message had its ID", sent),
            ("  a new message was read", read),
            ("  another server had ours", heard),
            ("Time to full state", full_state),
        ];
        lines
            .iter()
            .try_for_each(|(name, took)| writeln!(f, "{name:<30}{:>7.2} s", took.as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_message_is_not_news_and_only_the_witness_counts() {
        let history = r#"
            {"client":{"id":0,"server":"new","user":"@ada:new","members":"lazy"}}
            {"publish":{"server":"far","due":500,"event":"oldoldoldo"}}
            {"publish":{"server":"far","due":1500,"event":"newnewnewn"}}
            {"join":{"server":"new","user":"@ada:new","via":["hub"],"witness":"far","due":1000,"done":2000,"outcome":{"Ok":null}}}
            {"sent":{"server":"new","user":"@ada:new","due":2000,"sent":2000,"done":3000,"outcome":{"Ok":"hellohello"}}}
            {"synced":{"client":0,"at":3500,"room":{"timeline":["oldoldoldo"],"partial":true}}}
            {"delivery":{"to":"near","at":3600,"events":["hellohello"]}}
            {"synced":{"client":0,"at":4000,"room":{"timeline":["newnewnewn"],"partial":true}}}
            {"delivery":{"to":"far","at":5000,"events":["hellohello"]}}
            {"synced":{"client":0,"at":6000,"room":{"partial":false}}}"#;
        let records = history.trim().lines().map(|line| serde_json::from_str(line).unwrap());

        let [joined, sent, read, heard, full_state] = [1, 2, 3, 4, 5].map(Duration::from_millis);
        let splits = Splits::of(&Vec::from_iter(records)).unwrap();
        assert_eq!(splits, Splits { joined, sent, read, heard, full_state });
    }
}
