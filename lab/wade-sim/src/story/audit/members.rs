//! Who is in the room by the oracle, and whether their own servers and clients agree.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use wade_lab_check::{NamedState, history::Id};

use super::{
    contents::{FirstGiven, check_syncs},
    doubts::Doubt,
    flags,
    record::{Holding, Record},
    unreachable::heads_offered,
};
use crate::{
    client::{Client, items},
    network::Host,
    pdu::{MEMBER, Pdu},
    server::Manner,
    story::{
        Twist,
        follower::{Contents, contents_of, state_of},
        people::Person,
        world::World,
    },
};

/// What a person's own server says of them.
enum AtHome {
    Joined(NamedState),
    Out,
    /// Their account went with a disk, and their attempt to register again went unanswered.
    LockedOut,
}

/// The room's final state, and the people whom it and their own servers count in.
pub(super) struct Room<'a> {
    pub state: NamedState,
    pub members: Vec<&'a Person>,
    /// Those whom it counts in, and who cannot log in.
    pub locked_out: Vec<&'a Person>,
    pub first_given: FirstGiven,
    /// The events of dead servers whose key some member cannot get.
    pub keyless: BTreeSet<Id>,
    /// The servers that [rightly flag](flags) a state which may be another.
    flagged: BTreeMap<Host, Doubt>,
}

impl<'a> Room<'a> {
    pub(super) async fn survey(
        world: &'a World,
        record: &Record,
        keyless: BTreeSet<Id>,
    ) -> Result<Self> {
        let mut answers = Vec::new();
        for person in world.living() {
            answers.push((person, at_home(world, &person.client).await?));
        }
        let claims = Vec::from_iter(answers.iter().filter_map(|(person, answer)| match answer {
            AtHome::Joined(state) => Some((*person, state)),
            _ => None,
        }));
        let flagged = flags::check(world, record, &keyless, &claims).await?;
        let state = final_state(world, record, &claims, &flagged)?;
        let counted = |is_wanted: fn(&AtHome) -> bool| {
            let people = answers.iter().filter(|(_, answer)| is_wanted(answer)).map(|it| it.0);
            Vec::from_iter(people.filter(|it| record.membership(&state, &it.client.id) == "join"))
        };
        let members = counted(|answer| matches!(answer, AtHome::Joined(_)));
        let locked_out = counted(|answer| matches!(answer, AtHome::LockedOut));
        let room = Self {
            state,
            members,
            locked_out,
            first_given: FirstGiven::default(),
            keyless,
            flagged,
        };
        for (person, answer) in &answers {
            room.check_membership(world, record, person, answer).await?;
        }
        Ok(room)
    }

    pub(super) fn servers(&self) -> BTreeSet<Host> {
        self.members.iter().map(|person| person.client.host).collect()
    }

    async fn check_membership(
        &self,
        world: &World,
        record: &Record,
        person: &Person,
        answer: &AtHome,
    ) -> Result<()> {
        let Client { id, host, .. } = &person.client;
        let membership = record.membership(&self.state, id);
        let event = record.event_in(&self.state, MEMBER, id);
        match (membership == "join", answer) {
            (true, AtHome::Joined(_)) => return Ok(()),
            (true, AtHome::Out) => {
                bail!("saved: the room counts {id} in, and their own server does not")
            }
            // A new user of their server will ask in their place.
            (true, AtHome::LockedOut) => {
                let is_in = self.is_resident(world, *host).await?;
                ensure!(is_in, "saved: the room counts {id} in, and their server is not in it");
                return Ok(());
            }
            (false, AtHome::Joined(state)) if self.flagged.contains_key(host) => {
                return self.check_differs_only_in_doubt(record, &person.client, state);
            }
            (false, AtHome::Joined(_)) => {
                // What another homeserver does with what it has been given is its own affair (limit 4).
                let is_told = holds_the_removal(record, *host, id, event)?;
                let is_excused = world.home_of(person).manner == Manner::Passive && is_told;
                let why = event.map_or("no event".to_owned(), ToString::to_string);
                ensure!(is_excused, "saved: {id} is still joined at home, and the room has {why}");
                world.count("removals that a passive server holds and does not count");
            }
            (false, _) => {}
        }
        // A join loses in resolution to a change of the join rule that it crossed.
        let is_settled = person.settled_since(world).is_some() && !world.has(Twist::JoinRules);
        ensure!(!is_settled, "saved: {id} joined, and is not in the room");
        Ok(())
    }

    /// Whether the `state` that `client` is given is the room's, but for lost keys and for what a flag puts in doubt.
    fn check_differs_only_in_doubt(
        &self,
        record: &Record,
        Client { id, host, .. }: &Client,
        state: &NamedState,
    ) -> Result<()> {
        let mut theirs = with_keyless(record, &self.keyless, &self.state, *host, state);
        let mut how = "";
        if let Some(doubt) = self.flagged.get(host) {
            (theirs, how) =
                (doubt.settled(record, &theirs, &self.state), " beyond what is flagged");
        }
        agree(record, &theirs, &self.state)
            .with_context(|| format!("converge: {id} and the oracle differ{how}"))
    }

    /// For a server on which nobody can log in: whether it would let a member join through it.
    async fn is_resident(&self, world: &World, host: Host) -> Result<bool> {
        let other = self.members.iter().find(|it| it.client.host != host);
        let Some(Person { client, .. }) = other else { return Ok(true) };
        Ok(heads_offered(world, host, client).await?.is_some())
    }

    /// Whether `person`'s server has the final state, and their syncs add up to it.
    pub(super) async fn check_state(
        &self,
        world: &World,
        record: &Record,
        person: &Person,
    ) -> Result<()> {
        let (id, (state, contents)) = (&person.client.id, state_for(world, &person.client).await?);
        let theirs = with_keyless(record, &self.keyless, &self.state, person.client.host, &state);
        self.check_differs_only_in_doubt(record, &person.client, &state)?;
        self.first_given.check(world, record, id, &contents)?;

        // A lazy client may lack members, but none that it has may be wrong.
        let (picture, mut owed) = (person.picture.borrow(), state);
        ensure!(picture.is_joined, "join: {id} is joined, and is not shown the room");
        ensure!(!picture.is_partial, "join: {id} still has partial state");
        let is_joined = |(kind, user): &&(String, String)| {
            kind == MEMBER && record.membership(&theirs, user) == "join"
        };
        let (told, count) = (picture.joined_members, owed.keys().filter(is_joined).count() as u64);
        let is_right = told.is_none_or(|told| told == count);
        ensure!(is_right, "converge: {id} was told of {told:?} members, and there are {count}");
        let added_up = &picture.state;
        if picture.is_lazy {
            owed.retain(|key, _| key.0 != MEMBER || added_up.contains_key(key));
        }
        world.count("states compared");
        agree(record, added_up, &owed)
            .with_context(|| format!("converge: the syncs of {id} do not add up to the state"))?;
        check_syncs(record, person, &contents)
    }
}

/// Whether `host` holds what has put `user` out. That is their member `event` in the room's state. If they have
/// none, their join has lost in resolution, and it must lose among the events that `host` holds too.
pub(super) fn holds_the_removal(
    record: &Record,
    host: Host,
    user: &str,
    event: Option<&Pdu>,
) -> Result<bool> {
    Ok(match event {
        Some(event) => record[event.id()].holders.contains_key(&host),
        None => record.membership(&record.state_of_events_on(host)?, user) != "join",
    })
}

/// The state of `host`, with those `keyless` events of the room's state which it could not store (P3).
pub(super) fn with_keyless(
    record: &Record,
    keyless: &BTreeSet<Id>,
    of_room: &NamedState,
    host: Host,
    of_host: &NamedState,
) -> NamedState {
    let is_lacked = |id: &Id| record[*id].holders.get(&host) != Some(&Holding::Stored);
    let lacked =
        of_room.clone().into_iter().filter(|(_, id)| keyless.contains(id) && is_lacked(id));
    of_host.clone().into_iter().chain(lacked).collect()
}

async fn at_home(world: &World, client: &Client) -> Result<AtHome> {
    let rooms = match client.get("/joined_rooms").await {
        Err(failure) if failure.is("M_UNKNOWN_TOKEN") => return Ok(AtHome::LockedOut),
        rooms => rooms?,
    };
    if items(&rooms["joined_rooms"]).iter().any(|room| *room == world.room) {
        return Ok(AtHome::Joined(state_for(world, client).await?.0));
    }
    Ok(AtHome::Out)
}

/// Of the states that the oracle allows, the first that most servers with repair have. The `flagged` are heard
/// only if there is no other.
fn final_state(
    world: &World,
    record: &Record,
    claims: &[(&Person, &NamedState)],
    flagged: &BTreeMap<Host, Doubt>,
) -> Result<NamedState> {
    let active = claims.iter().filter(|it| world.home_of(it.0).manner != Manner::Passive);
    let (doubtful, firm): (Vec<(&Person, &NamedState)>, Vec<_>) =
        active.partition(|it| flagged.contains_key(&it.0.client.host));
    let are_firm = !firm.is_empty();
    let claims = if are_firm { firm } else { doubtful };
    let claims = Vec::from_iter(claims.iter().map(|it| it.1));
    let mut best: Option<(usize, NamedState)> = None;
    for state in record.histories_for_verdicts().flat_map(Record::final_states) {
        let state = state?;
        let votes = claims.iter().filter(|&&claim| *claim == state).count();
        if best.as_ref().is_none_or(|&(most, _)| votes > most) {
            world.count_many(
                "states that count an event whose ancestor is lost",
                best.is_some().into(),
            );
            best = Some((votes, state));
        }
        if votes == claims.len() {
            break;
        }
    }
    let (mut most, mut best) = best.context("the oracle allows no state")?;
    for claim in BTreeSet::from_iter(claims.iter().copied()) {
        let votes = claims.iter().filter(|&&it| it == claim).count();
        for history in record.histories_for_verdicts() {
            if votes > most && history.is_left_by_setting_aside(claim)? {
                world.count("states without events from outside the room");
                (most, best) = (votes, claim.clone());
            }
        }
    }
    if let Some(&claim) = claims.first().filter(|_| most == 0 && are_firm) {
        let distance = |state: &NamedState| {
            state.keys().chain(claim.keys()).filter(|&key| state.get(key) != claim.get(key)).count()
        };
        let allowed = record.histories_for_verdicts().flat_map(Record::final_states).flatten();
        agree(record, claim, &allowed.min_by_key(distance).unwrap_or_default())
            .context("converge: all servers differ from the oracle's nearest state")?;
    }
    Ok(best)
}

pub(super) async fn state_for(world: &World, client: &Client) -> Result<(NamedState, Contents)> {
    let events = client.get(&world.path("state")).await;
    let events = events.with_context(|| format!("join: {} cannot get the state", client.id))?;
    Ok((state_of(items(&events)), contents_of(items(&events))))
}

pub(super) fn agree(record: &Record, these: &NamedState, those: &NamedState) -> Result<()> {
    let mut keys = these.keys().chain(those.keys());
    let Some(key) = keys.find(|&key| these.get(key) != those.get(key)) else { return Ok(()) };
    let [this, that] = [these, those].map(|state| match state.get(key) {
        Some(&id) => record.get(id).map_or(id.to_string(), |entry| entry.pdu.to_string()),
        None => "nothing".to_owned(),
    });
    bail!("{key:?} is {this} and {that}")
}
