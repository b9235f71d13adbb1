//! Whom to ask for history. A user is waiting, and a third of an old room's servers may be dead.

use rand::seq::SliceRandom;
use ruma::OwnedServerName;
use wade_rooms::{Room, Status, View};

use super::Remote;

pub(super) const SERVERS_TO_TRY: usize = 5;
/// With fewer members that are known to be alive, the others have their turns too. Or the same few would
/// always be asked, and never the one that alone has a branch.
const ENOUGH_ALIVE: usize = 4 * SERVERS_TO_TRY;
/// So many more are asked if all of those lack a page, before it counts as lost.
const FURTHER_SERVERS: usize = 30;

/// The members that are likeliest to have the room's past: the resident, those who run the room, and the
/// `authors` of what follows it.
fn likeliest(
    view: &View,
    authors: Vec<OwnedServerName>,
) -> wade_rooms::Result<Vec<OwnedServerName>> {
    let Status { us, via, .. } = view.status();
    let mut members = view.moderators_servers(SERVERS_TO_TRY / 2)?;
    members.extend(authors);
    members.extend(view.moderators_servers(2 * SERVERS_TO_TRY)?);
    let mut servers = Vec::from_iter(via.first().cloned());
    for server in members {
        if server != *us && !servers.contains(&server) && view.is_in_room(&server)? {
            servers.push(server);
        }
    }
    // The others that the user named keep a place among the first, and may have left.
    let place = servers.len().min(1 + SERVERS_TO_TRY / 2);
    servers.splice(place..place, via.iter().skip(1).cloned());
    Ok(servers)
}

/// The `preferred` servers, and as many `members` by lot as make up [`SERVERS_TO_TRY`], but at least one.
/// Each member that is not known to be alive is replaced by one that is, or joined by one if those are few.
fn choose(
    preferred: impl IntoIterator<Item = OwnedServerName>,
    mut members: Vec<&OwnedServerName>,
    is_alive: impl Fn(&OwnedServerName) -> bool,
) -> Vec<OwnedServerName> {
    let mut servers = Vec::new();
    for server in preferred {
        if servers.len() + 1 < SERVERS_TO_TRY && !servers.contains(&server) {
            servers.push(server);
        }
    }
    members.retain(|member| !servers.contains(member));
    members.shuffle(&mut rand::rng());
    let places = SERVERS_TO_TRY - servers.len();
    let alive = members.iter().copied().filter(|member| is_alive(member));
    servers.extend(alive.clone().take(places).cloned());
    if alive.take(ENOUGH_ALIVE).count() < ENOUGH_ALIVE {
        let drawn = members.into_iter().take(places);
        servers.extend(Vec::from_iter(drawn.filter(|it| !servers.contains(it)).cloned()));
    }
    servers
}

impl Remote {
    /// In the order in which to ask them. `authors` made the events that follow what is sought.
    pub(super) async fn history_sources(
        &self,
        room: &Room,
        authors: Vec<OwnedServerName>,
    ) -> wade_rooms::Result<Vec<OwnedServerName>> {
        let preferred = room.read(move |view| likeliest(view, authors)).await?;
        let is_alive = |server: &OwnedServerName| self.peer_clients.transport.is_alive(server);
        let members = room.status().destinations;
        let mut servers = choose(preferred.clone(), members.servers().collect(), is_alive);
        // In a small room that is everybody. In a large one each dead server would cost a wait.
        let is_small = members.servers().nth(FURTHER_SERVERS).is_none();
        let mut others = Vec::from_iter(members.servers().filter(|it| is_small || is_alive(it)));
        others.shuffle(&mut rand::rng());
        let most = servers.len() + FURTHER_SERVERS;
        for server in preferred.iter().chain(others) {
            if servers.len() < most && !servers.contains(server) {
                servers.push(server.clone());
            }
        }
        servers.sort_by_cached_key(|server| {
            let is_unknown = !preferred.contains(server) && !is_alive(server);
            (self.silent.includes(server), is_unknown, self.slow.includes(server))
        });
        Ok(servers)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn servers(count: usize) -> Vec<OwnedServerName> {
        (0..count).map(|number| format!("s{number}").try_into().unwrap()).collect()
    }

    #[test]
    fn only_the_resident_and_live_members_are_chosen_if_many_are_alive() {
        let all = servers(1000);
        let (resident, alive) = (&all[0], &all[1..=ENOUGH_ALIVE]);

        let chosen = choose([resident.clone()], all.iter().collect(), |it| alive.contains(it));

        assert_eq!((&chosen[0], chosen.len()), (resident, SERVERS_TO_TRY));
        assert!(chosen[1..].iter().all(|server| alive.contains(server)));
    }

    #[test]
    fn the_only_live_member_is_always_chosen_and_each_other_member_sometimes() {
        let (all, mut ever) = (servers(10), BTreeSet::new());

        for _ in 0..100 {
            let chosen = choose([], all.iter().collect(), |it| *it == all[7]);
            assert_eq!(chosen[0], all[7]);
            ever.extend(chosen);
        }

        assert_eq!(ever.len(), all.len());
    }
}
