//! A scenario file: what a run is made of. `docs/scenario-files.md` explains each setting.

use std::{fs, num::NonZeroUsize, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use ruma::RoomVersionId;
use serde::Deserialize;
use wade_lab_check::history::Aims;
use wade_lab_faults::{Limits, Link};
use wade_lab_room::{DeadKeys, Standing, Traffic};

use crate::wild;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Scenario {
    /// The file's name, without its extension.
    #[serde(skip)]
    pub(crate) name: String,
    /// The settings as a file would have them, with the seed that is used and all that it has drawn.
    #[serde(skip)]
    pub(crate) text: String,
    pub(crate) description: String,
    pub(crate) seed: u64,
    /// The load lasts this long, and then until every join and fault has ended.
    #[serde(with = "humantime_serde")]
    pub(crate) duration: Duration,
    /// How long the servers may take to catch up once the load has stopped.
    #[serde(with = "humantime_serde")]
    pub(crate) settling_timeout: Duration,
    pub(crate) room: RoomShape,
    pub(crate) servers: Servers,
    pub(crate) load: Load,
    #[serde(default)]
    pub(crate) joins: Vec<Wave>,
    #[serde(default)]
    pub(crate) faults: Vec<Faults>,
    pub(crate) raid: Option<RaidShape>,
    pub(crate) surge: Option<Surge>,
    #[serde(default)]
    pub(crate) aims: Aims,
}

/// The Riverbend room, scaled to a number of servers.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RoomShape {
    pub(crate) servers: usize,
    /// Gives it the members and state that go with this many servers instead.
    pub(crate) scale: Option<usize>,
    pub(crate) version: Option<RoomVersionId>,
    #[serde(default)]
    pub(crate) graveyard: bool,
    /// Messages for the residents to hold. Other founders hold only the recent ones.
    pub(crate) history_messages: Option<usize>,
    /// Those that it has had since it began as a public room, in order.
    #[serde(default)]
    pub(crate) join_rules: Vec<String>,
    #[serde(default)]
    pub(crate) dead_keys: DeadKeys,
    // Each of these replaces what the Riverbend room has. `RoomSpec` explains them.
    pub(crate) history_visibility: Option<String>,
    pub(crate) other_state: Option<usize>,
    pub(crate) power_level_edits: Option<usize>,
    pub(crate) peak_per_s: Option<f64>,
    pub(crate) propagation_ms: Option<u32>,
    pub(crate) messages_per_change: Option<usize>,
    pub(crate) dead_share: Option<f64>,
    pub(crate) rotated_share: Option<f64>,
}

/// Stand-ins bring in users who send spam. A moderator on the first resident bans each one, and
/// closes the room when `lasting` is over.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RaidShape {
    pub(crate) servers: usize,
    pub(crate) joins: u32,
    pub(crate) messages: u32,
    #[serde(with = "humantime_serde")]
    pub(crate) at: Duration,
    #[serde(with = "humantime_serde")]
    pub(crate) lasting: Duration,
    #[serde(with = "humantime_serde")]
    pub(crate) banned_after: Duration,
}

/// For a while, the founders' users send this many more messages a second.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Surge {
    #[serde(with = "humantime_serde")]
    pub(crate) at: Duration,
    #[serde(with = "humantime_serde")]
    pub(crate) lasting: Duration,
    pub(crate) per_s: u32,
}

/// The real servers.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Servers {
    /// How many of the room's servers are real, from the busiest down. Stand-ins play the rest.
    pub(crate) founders: usize,
    /// How many of the founders are joined through.
    pub(crate) residents: usize,
    /// How many of the least busy founders speak plain Matrix, without extensions.
    #[serde(default)]
    pub(crate) plain_founders: usize,
    /// Whether the first resident has a standby and a replicated database.
    #[serde(default)]
    pub(crate) replicated: bool,
    pub(crate) size: Size,
    /// How many cores each joiner has, if not as many as its size says.
    pub(crate) joiner_cores: Option<NonZeroUsize>,
    /// Each one's uplink, if it is not what its size says.
    pub(crate) uplink_mbit: Option<NonZeroUsize>,
    /// Whether the residents and the joiners are on home lines, whatever the size.
    #[serde(default)]
    pub(crate) home_lines: bool,
    /// Whether every server has a name, and is found by DNS and `.well-known`.
    #[serde(default)]
    pub(crate) named: bool,
    /// Whether they limit rates, as they do by default.
    #[serde(default)]
    pub(crate) rate_limits: bool,
    /// Whether they take the busiest stand-in's word for other servers' keys.
    #[serde(default)]
    pub(crate) notary: bool,
    /// Makes every fsync take this long, as if each server had a disk to itself.
    #[serde(default, with = "humantime_serde")]
    pub(crate) fsync: Option<Duration>,
    /// Added to the `[federation]` settings of each.
    #[serde(default)]
    pub(crate) federation: toml::Table,
    /// The `[retention]` settings of each but the residents, which keep everything for the audit.
    #[serde(default)]
    pub(crate) retention: toml::Table,
    /// The setting `log` of each.
    pub(crate) log: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Size {
    /// The design's small server, on its link.
    Small,
    /// Its cores and memory, on a perfect link.
    TwoCores,
    Unlimited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// A founder that others join through.
    Resident,
    /// Any other real server that starts in the room.
    Founder,
    StandIn,
    Dead,
    /// A real server that starts cold.
    Joiner,
}

/// Events a second, each kind arriving at random and Zipf over its servers.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Load {
    pub(crate) founder_messages: f64,
    pub(crate) founder_churn: f64,
    pub(crate) stand_in_messages: f64,
    pub(crate) stand_in_churn: f64,
    /// How many of the stand-ins' events also cite many parents from before the run.
    pub(crate) old_parent_messages: f64,
    /// These two come at an even rate, from each joiner that is in and from each real server.
    pub(crate) joiner_messages: f64,
    pub(crate) side_room_messages: f64,
    /// How many more clients follow the room on the first founder.
    pub(crate) followers: usize,
    /// Makes the stand-ins light origins: they stream their events to this many founders, and push to none.
    pub(crate) gossip_hosts: usize,
}

/// Cold servers that join together: one alone, or a storm.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Wave {
    pub(crate) joiners: usize,
    #[serde(with = "humantime_serde")]
    pub(crate) at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub(crate) within: Duration,
    /// Without it, every joiner draws a time of its own.
    pub(crate) clumps: Option<usize>,
    #[serde(default)]
    pub(crate) through: Way,
    /// What the room has done about each joiner's user beforehand.
    #[serde(default)]
    pub(crate) standing: Standing,
    /// Each leaves this long after its join was due, and then tries to come back.
    #[serde(default, with = "humantime_serde")]
    pub(crate) leaves_after: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Way {
    #[default]
    Residents,
    /// A plain peer, which can be made to misbehave.
    BusiestStandIn,
    /// The wave's times then count from when that one turns full.
    PreviousJoiner,
}

/// Faults of one kind, at times and on servers that the seed decides.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Faults {
    pub(crate) kind: Kind,
    #[serde(default)]
    pub(crate) on: Victims,
    /// How many servers each one strikes at once.
    #[serde(default = "one")]
    pub(crate) servers: usize,
    #[serde(default = "one")]
    pub(crate) times: usize,
    #[serde(with = "humantime_serde")]
    pub(crate) at: Duration,
    #[serde(default, with = "humantime_serde")]
    pub(crate) within: Duration,
    /// Each one's `at` is this much later than the last one's.
    #[serde(default, with = "humantime_serde")]
    pub(crate) every: Duration,
    #[serde(default, with = "humantime_serde")]
    pub(crate) lasting: Duration,
    /// Events a second, for the kinds that make events.
    #[serde(default)]
    pub(crate) per_s: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Kind {
    Kill,
    Destroy,
    Restart,
    Pause,
    Starve,
    PowerLoss,
    FullDisk,
    OldDisk,
    EmptyDisk,
    ClockSkew,
    SlowLink,
    Partition,
    OneWayPartition,
    NonTransitivePartition,
    Firewall,
    Stall,
    StallResync,
    Crawl,
    Truncate,
    OmitState,
    OmitServers,
    StaleState,
    BadSignatures,
    Forgery,
    Fork,
    LossyLink,
    Impersonation,
    KillActive,
    PauseActive,
    CutOffActive,
    DestroyPrimary,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Victims {
    /// Those that are not residents.
    #[default]
    Founders,
    Residents,
    Joiners,
    StandIns,
    /// Not drawn at random. The first is the one that a wave can join through.
    BusiestStandIns,
    /// The real servers that have sent the most in the last ten seconds. Each machine takes its own.
    BusiestUplinks,
}

impl Kind {
    pub(crate) fn strikes_replicated(self) -> bool {
        matches!(
            self,
            Self::KillActive | Self::PauseActive | Self::CutOffActive | Self::DestroyPrimary
        )
    }
}

impl Servers {
    pub(crate) fn limits_of(&self, role: Role) -> Limits {
        let limits = match self.size {
            _ if self.is_at_home(role) => Limits::HOME,
            Size::Small | Size::TwoCores => Limits::SMALL,
            Size::Unlimited => Limits::default(),
        };
        let cores = self.joiner_cores.filter(|_| role == Role::Joiner).map(usize::from);
        Limits { cores: cores.or(limits.cores), ..limits }
    }

    pub(crate) fn link_of(&self, role: Role) -> Link {
        let link = match self.size {
            _ if self.is_at_home(role) => Link::HOME,
            Size::Small => Link::SMALL,
            Size::TwoCores | Size::Unlimited => Link::PERFECT,
        };
        let up_bit_s = self.uplink_mbit.map(|it| (it.get() as u64).saturating_mul(1_000_000));
        Link { up_bit_s: up_bit_s.or(link.up_bit_s), ..link }
    }

    fn is_at_home(&self, role: Role) -> bool {
        self.home_lines && matches!(role, Role::Resident | Role::Joiner)
    }
}

impl Load {
    pub(crate) fn events_per_s(self) -> f64 {
        self.founder_messages + self.founder_churn + self.of_stand_ins().per_s
    }

    pub(crate) fn of_stand_ins(self) -> Traffic {
        match self.stand_in_messages + self.stand_in_churn {
            0.0 => Traffic::SILENCE,
            per_s => Traffic {
                per_s,
                churn_share: self.stand_in_churn / per_s,
                old_parent_share: (self.old_parent_messages / per_s).min(1.0),
            },
        }
    }
}

fn one() -> usize {
    1
}

impl Scenario {
    /// `seed` replaces the file's own.
    pub(crate) fn load(path: &Path, seed: Option<u64>) -> Result<Self> {
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let read = || Self::parse(&name, &fs::read_to_string(path)?, seed);
        read().with_context(|| format!("cannot use the scenario {}", path.display()))
    }

    pub(crate) fn parse(name: &str, text: &str, seed: Option<u64>) -> Result<Self> {
        #[derive(Deserialize)]
        struct Preamble {
            seed: u64,
            #[serde(with = "humantime_serde")]
            duration: Duration,
            wild: Option<wild::Bounds>,
        }

        let (mut settings, preamble): (toml::Table, Preamble) =
            (text.parse()?, toml::from_str(text)?);
        let seed = seed.unwrap_or(preamble.seed);
        settings.insert("seed".into(), i64::try_from(seed)?.into());
        settings.remove("wild");
        settings.extend(preamble.wild.into_iter().flat_map(|it| it.draw(seed, preamble.duration)));
        let text = settings.to_string();
        let scenario = Self { name: name.to_owned(), text, ..settings.try_into()? };
        scenario.validate()?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        let Self { room, servers, load, joins, .. } = self;
        ensure!(
            servers.residents <= servers.founders && servers.founders <= room.servers,
            "residents are among the founders, and founders among the room's servers"
        );
        ensure!(
            servers.residents + servers.plain_founders <= servers.founders,
            "plain founders are among those that are not residents"
        );
        ensure!(
            load.gossip_hosts + servers.plain_founders <= servers.founders,
            "gossip hosts are among the founders that are not plain"
        );
        ensure!(
            load.gossip_hosts == 0 || self.faults.is_empty(),
            "light origins never learn what a server has taken, so they cannot be judged under faults"
        );
        ensure!(
            self.raid
                .is_none_or(|raid| raid.joins > 0 && raid.servers > 0 && servers.residents > 0),
            "a raid needs servers, joins, and a resident to moderate it"
        );
        ensure!(!servers.replicated || servers.residents > 0, "only a resident can be replicated");
        ensure!(room.servers >= 2, "a room needs at least two servers");
        let founders = [load.founder_messages, load.founder_churn];
        let stand_ins = [load.stand_in_messages, load.stand_in_churn];
        let mut rates = founders.into_iter().chain(stand_ins).chain([
            load.old_parent_messages,
            load.joiner_messages,
            load.side_room_messages,
        ]);
        ensure!(rates.all(|rate| (0.0..=1e6).contains(&rate)), "a rate is out of range");
        ensure!(
            joins.iter().all(|wave| wave.joiners > 0 && wave.clumps != Some(0)),
            "a wave of joins needs at least one joiner and one clump"
        );
        ensure!(
            joins.first().is_none_or(|wave| wave.through != Way::PreviousJoiner),
            "the first joiner has no previous one to join through"
        );

        ensure!(
            self.faults.iter().all(|it| it.lasting.is_zero() == (it.kind == Kind::Destroy)),
            "every fault needs `lasting`, except `destroy`, which is for good"
        );

        let joins_through = |way| joins.iter().any(|wave| wave.through == way);
        let needs_stand_ins =
            stand_ins != [0.0; 2] || servers.notary || joins_through(Way::BusiestStandIn);
        for (who, needed, count) in [
            ("residents", joins_through(Way::Residents), servers.residents),
            ("founders", founders != [0.0; 2], servers.founders),
            ("stand-ins", needs_stand_ins, room.servers - servers.founders),
        ] {
            ensure!(count > 0 || !needed, "it counts on {who}, and has none");
        }
        Ok(())
    }

    /// Whether a server may be given a redacted copy of what was sent before it joined.
    pub(crate) fn hides_history(&self) -> bool {
        matches!(self.room.history_visibility.as_deref(), Some("joined" | "invited"))
    }

    pub(crate) fn joiners(&self) -> usize {
        self.joins.iter().map(|wave| wave.joiners).sum()
    }
}
