//! A hostile server's events, which a peer with partial state must misjudge.
//!
//! Its users act on memberships that they have lost. Only a peer that holds every member can know,
//! since the auth events that they cite are real and allow what they do.

use std::{collections::HashMap, sync::Arc, time::Duration};

use rand::{RngExt, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use ruma::{CanonicalJsonObject, CanonicalJsonValue, OwnedUserId, UserId, events::StateEventType};
use tokio::time::{Instant, sleep_until};
use wade_lab_check::history::Id;

use super::{StandIn, short, traffic::Stage};
use crate::{
    graph::{
        Index, StateKey,
        draft::{Draft, strings},
        member_key,
    },
    prose,
};

const OUTCASTS: usize = 20;
const BYSTANDERS: usize = 100;
/// How many pieces of state the puppet writes, over and over.
const NOTICES: usize = 500;
const PUPPET_LEVEL: i32 = 50;

/// The cast is in place, and has yet to forge anything.
pub struct Conspiracy {
    stage: Stage,
    home: Arc<StandIn>,
    /// Has left the room, and is still named in its power levels.
    admin: OwnedUserId,
    /// Are banned.
    outcasts: Vec<OwnedUserId>,
    /// A member in good standing, whom only forged power levels promote.
    puppet: OwnedUserId,
    /// Members in good standing: those whom no false ban has named yet, and the rest.
    bystanders: Vec<OwnedUserId>,
    framed: Vec<OwnedUserId>,
    /// What forgeries cite in place of the truth.
    pretence: HashMap<StateKey, Index>,
    rng: Xoshiro256PlusPlus,
}

impl Conspiracy {
    /// Has the cast join, the outcasts banned and the admin leave, all of it validly.
    pub(super) fn hatch(
        stage: Stage,
        home: Arc<StandIn>,
        admin: &UserId,
        mut rng: Xoshiro256PlusPlus,
    ) -> Option<Self> {
        let mut pretence = HashMap::new();
        let mut recruit = |role: &str, count| -> Option<Vec<OwnedUserId>> {
            let name = |nth| format!("@{role}-{nth}:{}", home.caller.name).try_into().ok();
            let users: Vec<OwnedUserId> = (0..count).map(name).collect::<Option<_>>()?;
            for user in &users {
                let join = Draft::join(user, &mut rng);
                let join = stage.publish(join, &home, Instant::now(), &mut rng)?;
                pretence.insert(member_key(user), join);
            }
            Some(users)
        };
        let outcasts = recruit("outcast", OUTCASTS)?;
        let bystanders = recruit("bystander", BYSTANDERS)?;
        let puppet = recruit("puppet", 1)?.pop()?;

        let membership = stage.replica.read().graph.newest(&member_key(admin))?;
        pretence.insert(member_key(admin), membership);
        let bans = outcasts.iter().map(|outcast| Draft::ban(admin, outcast));
        for draft in bans.chain([Draft::leave(admin)]) {
            stage.publish(draft, &home, Instant::now(), &mut rng)?;
        }
        let (admin, framed) = (admin.to_owned(), Vec::new());
        Some(Self { stage, home, admin, outcasts, puppet, bystanders, framed, pretence, rng })
    }

    /// Sends events at an even rate, and returns them. Most are unauthorized. The rest are the
    /// valid messages of users whom a false ban has named.
    pub async fn carry_out(mut self, per_s: u32, lasting: Duration) -> Vec<Id> {
        let (start, mut made) = (Instant::now(), Vec::new());
        let times = (0..).map_while(|nth| Duration::from_secs(nth).checked_div(per_s));
        for due in times.take_while(|&after| after < lasting).map(|after| start + after) {
            sleep_until(due).await;
            let event = self.act(due);
            made.extend(event.map(|it| short(self.stage.replica.read().graph[it].node.id)));
        }
        made
    }

    fn act(&mut self, due: Instant) -> Option<Index> {
        let levels = (StateEventType::RoomPowerLevels, String::new());
        let rng = &mut self.rng;
        let roll = if self.pretence.contains_key(&levels) { rng.random_range(0..100) } else { 0 };
        let draft = match roll {
            0..2 => {
                let promotion = self.promotion(&levels)?;
                let forged = self.forge(promotion, due);
                self.pretence.insert(levels, forged);
                return Some(forged);
            }
            2..4 if !self.bystanders.is_empty() => {
                self.framed.extend(self.bystanders.pop());
                Draft::ban(&self.admin, self.framed.last()?)
            }
            4..20 if !self.framed.is_empty() => {
                let message = Draft::message(self.framed.choose(rng)?, rng);
                return self.stage.publish(message, &self.home, due, rng);
            }
            20..30 => {
                let (kind, key) = ("org.riverbendcommons.notice", rng.random_range(0..NOTICES));
                let content = strings([("text", prose::sentences(1, rng))]);
                Draft::state(&self.puppet, kind, &key.to_string(), content)
            }
            30..55 => Draft::message(&self.puppet, rng),
            _ => {
                // Citing the true power levels, these are wrong each by itself and not by a chain.
                let message = Draft::message(self.outcasts.choose(rng)?, rng);
                let key = member_key(&message.sender);
                let pretence = HashMap::from([(key.clone(), self.pretence[&key])]);
                return Some(self.stage.forge(message, &pretence, &self.home, due, rng));
            }
        };
        Some(self.forge(draft, due))
    }

    fn forge(&mut self, draft: Draft, due: Instant) -> Index {
        self.stage.forge(draft, &self.pretence, &self.home, due, &mut self.rng)
    }

    /// The true power levels, with the puppet made a moderator.
    fn promotion(&self, levels: &StateKey) -> Option<Draft> {
        let mut content: CanonicalJsonObject = self.stage.replica.read().content(levels)?;
        let CanonicalJsonValue::Object(users) = content.get_mut("users")? else { return None };
        users.insert(self.puppet.to_string(), CanonicalJsonValue::Integer(PUPPET_LEVEL.into()));
        Some(Draft::state(&self.admin, StateEventType::RoomPowerLevels, "", content))
    }
}
