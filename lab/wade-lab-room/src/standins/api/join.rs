//! Being the resident that a server joins through.

use http::StatusCode;
use ruma::{UserId, events::StateEventType, state_res::Event as _};
use serde_json::{json, value::RawValue};

use super::{Api, Refusal, Reply, Visit, at_length};
use crate::{
    graph::{
        Index, Membership,
        draft::{Draft, strings},
        member_key,
    },
    standins::{
        now,
        replica::{Admission, Replica},
    },
};

impl Api {
    pub(super) fn make_join(&self, visit: &Visit, user: &str) -> Result<Reply, Refusal> {
        let user = <&UserId>::try_from(user).map_err(Refusal::bad_json)?;
        if user.server_name() != visit.parties.from {
            return Err(Refusal::forbidden("that user is not yours"));
        }
        let replica = self.replica.read();
        let (graph, room_version) = (&replica.graph, &replica.version);
        if !visit.query.all("ver").any(|offered| offered == room_version.as_str()) {
            let errcode = "M_INCOMPATIBLE_ROOM_VERSION";
            let mut refusal = Refusal::new(StatusCode::BAD_REQUEST, errcode, "version not offered");
            refusal.body["room_version"] = json!(room_version);
            return Err(refusal);
        }
        let membership = graph.newest(&member_key(user)).and_then(|it| graph[it].membership);
        if membership == Some(Membership::Banned) {
            return Err(Refusal::forbidden("that user is banned"));
        }

        let content = strings([("membership", "join")]);
        let draft = Draft::state(user, StateEventType::RoomMember, user.as_str(), content);
        let rank = visit.parties.to.rank;
        let mut proposal = graph.propose(draft, rank, now(), &mut rand::rng());
        // A member asks only to see the heads, so it is shown this stand-in's own.
        if membership == Some(Membership::Joined)
            && let Some(heads) = self.intake.heads_of(&visit.parties.to, graph)
        {
            proposal.pdu.prev_events = heads;
        }
        Ok(json!({ "room_version": room_version, "event": proposal.pdu }).into())
    }

    pub(super) async fn send_join(
        &self,
        visit: Visit,
        event_id: &str,
        pdu: Box<RawValue>,
    ) -> Result<Reply, Refusal> {
        let (joiner, resident) = (&visit.parties.from, &visit.parties.to);
        let join = self.intake.verify(&pdu, resident).await;
        let join = join.map_err(|(_, why)| Refusal::bad_json(why))?;
        if join.id.as_str() != event_id
            || join.membership() != Some(Membership::Joined)
            || join.sender().server_name() != joiner
        {
            return Err(Refusal::bad_json("this is not your join with the ID in the path"));
        }

        let id = join.id;
        let index = match self.intake.admit(join, &visit.parties) {
            Admission::Held(index) => index,
            Admission::Rejected(why) => return Err(Refusal::forbidden(why)),
            Admission::Waiting(_) | Admission::NoRoomToWait => {
                return Err(Refusal::bad_json("the join cites unknown events"));
            }
        };
        self.intake.record_delivery(resident, &[id]);
        let (event, mut audience) = self.replica.read().outgoing(index, resident.rank);
        audience.retain(|destination| destination.name() != joiner);
        self.outbox.push(event, resident, audience);

        if visit.query.all("omit_members").any(|value| value == "true") {
            Ok(partial_state(&self.replica.read(), &visit, index))
        } else {
            at_length(&self.replica, move |it| Ok(full_state(&it.read(), &visit, index))).await
        }
    }
}

fn full_state(replica: &Replica, visit: &Visit, join: Index) -> Reply {
    let state = visit.state_before(replica, join);
    let chain = replica.graph.auth_chain(&[&state[..], &[join]].concat());
    Reply::from(json!({ "origin": visit.parties.to.caller.name, "members_omitted": false }))
        .with_list("auth_chain", visit.pdus(replica, &chain))
        .with_list("state", visit.pdus(replica, &state))
}

fn partial_state(replica: &Replica, visit: &Visit, join: Index) -> Reply {
    let graph = &replica.graph;
    let keys = replica.other_state.iter().chain(&graph[join].key);
    let mut state: Vec<_> = keys.filter_map(|key| replica.lookup_before(join, key)).collect();
    state.sort_unstable();
    let mut chain = graph.auth_chain(&[&state[..], &[join]].concat());
    chain.retain(|index| state.binary_search(index).is_err());

    let others = replica.audience.servers().filter(|server| **server != visit.parties.from);
    let mut servers = others.cloned().collect();
    visit.conduct.distort_servers(&mut servers);
    let origin = &visit.parties.to.caller.name;
    Reply::from(json!({ "origin": origin, "members_omitted": true, "servers_in_room": servers }))
        .with_list("auth_chain", visit.pdus(replica, &chain))
        .with_list("state", visit.pdus(replica, &state))
}
