//! Telling this database's past from a future that it has lost.
//!
//! A server that is put back to an old copy gives out the same positions a second time, for other
//! commits. So each run of the process draws a number, and a position that leaves the server
//! carries the number of the run that gave it. That number begins with the time, so it also says
//! which of our runs was the first after a lost one.

use ruma::MilliSecondsSinceUnixEpoch;

use crate::{Database, Error, Result, StreamPosition, Transaction, value::Row};

/// The rest of a run's number is the time at which it began, in milliseconds.
const RANDOM_BITS: u32 = 21;
/// Earlier builds drew numbers below this, which have no time in them.
const UNTIMED: u64 = 1 << 48;

/// A position that no other history of this server shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub position: StreamPosition,
    pub run: u64,
}

/// Where this database's history parted from one that was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The last position that both have.
    pub shared: StreamPosition,
    /// When the server first ran without the other, in milliseconds since 1970.
    pub time: u64,
}

impl Loss {
    /// `runs` are ours, the present one last.
    pub(crate) fn of(lost: Moment, runs: &[Run]) -> Self {
        let (present, runs) = (runs[runs.len() - 1], runs.iter());
        // Either the copy was made during the lost moment's run, or that whole run is lost.
        let next = runs.clone().skip_while(|run| run.number != lost.run).nth(1);
        let next = next.or(runs.into_iter().find(|run| run.number > lost.run.max(UNTIMED)));
        let next = next.copied().unwrap_or(present);
        let timed = if next.number > UNTIMED { next } else { present };
        let shared = StreamPosition(next.start.0 - 1).min(lost.position);
        Self { shared, time: timed.number >> RANDOM_BITS }
    }
}

/// What this process has seen of a loss that nobody told it of.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SignOfLoss {
    #[default]
    None,
    /// It may be made up, as a client's token can be, or be from a loss of long ago.
    Suspected,
    Proven,
}

#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub(crate) start: StreamPosition,
    pub(crate) number: u64,
}

impl Run {
    pub(crate) fn after(position: StreamPosition) -> Self {
        Self { start: StreamPosition(position.0 + 1), number: Self::new_number() }
    }

    pub(crate) fn new_number() -> u64 {
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        let number = now << RANDOM_BITS | rand::random::<u64>() >> (u64::BITS - RANDOM_BITS);
        number & i64::MAX as u64
    }

    /// In milliseconds since 1970.
    pub(crate) fn began(self) -> u64 {
        self.number >> RANDOM_BITS
    }

    /// False for a run of an earlier build, whose number has no time.
    pub(crate) fn has_begun_by(self, time: MilliSecondsSinceUnixEpoch) -> bool {
        self.number > UNTIMED && self.began() <= time.get().into()
    }

    /// Oldest first.
    pub(crate) fn earlier(database: &dyn Database) -> Result<Vec<Self>> {
        let rows = database.query("SELECT start, run FROM runs ORDER BY start", &[])?;
        let run = |row| Row::read(row).map(|(start, number)| Self { start, number });
        rows.into_iter().map(run).collect()
    }

    /// Goes with a run's first commit, so that a server can start on a full disk.
    pub(crate) fn record(self, transaction: &mut dyn Transaction) -> Result<()> {
        let sql = "INSERT INTO runs VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        transaction.execute(sql, &[self.start.into(), self.number.into()])
    }
}

pub(crate) fn last_position(database: &dyn Database) -> Result<StreamPosition> {
    let row = database.query("SELECT MAX(position) FROM recent", &[])?.pop();
    let (position,) = Row::read(row.ok_or_else(|| Error::damaged("the stream is missing"))?)?;
    Ok(position)
}
