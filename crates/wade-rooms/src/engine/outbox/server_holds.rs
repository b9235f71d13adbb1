//! Beginning and ending the [holds on servers](crate::gate::ServerHolds).

use std::collections::BTreeSet;

use ruma::OwnedServerName;
use wade_graph::{Graph, Prefix, State};

use super::Dispatch;
use crate::{
    Result, engine::base::WriteBuffer, gate::Gate, restrictions::Restrictions,
    room_fields::held_field,
};

impl Dispatch<'_> {
    /// The servers whose hold may have to begin or end, if the gate was last asked on what is `reviewed`.
    /// In a raid thousands are held, so as a rule these are only the ones that something has happened to.
    pub(super) fn servers_to_review(
        &self,
        gate: &Gate<'_, WriteBuffer>,
        reviewed: Option<&(State, Restrictions)>,
    ) -> Result<BTreeSet<OwnedServerName>> {
        let (waiting, holds) = (&gate.restrictions.waiting, &self.base.evidence.gated.server_holds);
        let has_an_acl = waiting.acls().next().is_some();
        let all = || {
            let denied = has_an_acl.then(|| self.audience.outbox.destinations().servers());
            let others = holds.servers().chain(denied.into_iter().flatten()).cloned();
            others.chain(waiting.forced_servers().map(Into::into)).collect()
        };
        let Some((state, lists)) = reviewed else { return Ok(all()) };
        if holds.is_empty() && !has_an_acl && waiting.forced_servers().next().is_none() {
            return Ok(BTreeSet::new());
        }
        let both = gate.restrictions.undecided().into_iter().zip(lists.undecided());
        let changed = both.flat_map(|(now, then)| now.changed_since(then));
        let Some(mut servers) =
            changed.map(|it| it.map(ToOwned::to_owned)).collect::<Option<BTreeSet<_>>>()
        else {
            return Ok(all());
        };
        let changes = state.diff(gate.graph, gate.state, Prefix::ALL)?;
        let concerns_all = (!changes.is_empty()).then(|| gate.turns_on()).transpose()?;
        for change in changes {
            if concerns_all.as_ref().is_some_and(|it| it(change.slot)) {
                return Ok(all());
            }
            let named =
                gate.restrictions.undecided().map(|it| it.forced_server_of(change.slot.server()));
            servers.extend(named.into_iter().flatten().map(ToOwned::to_owned));
            // The ACL may deny a server that has just entered.
            if let Some(member) = change.new.filter(|_| has_an_acl) {
                let member = gate.graph.event(member.event)?;
                servers.extend(member.target().map(|it| it.server_name().to_owned()));
            }
        }
        Ok(servers)
    }

    pub(super) fn review_server_holds(&mut self, servers: BTreeSet<OwnedServerName>) -> Result<()> {
        let boundary = self.base.log.join_boundary();
        for server in servers {
            let (gate, gated) = (self.gate(&boundary), &self.base.evidence.gated);
            let (waiting, since) = (&gate.restrictions.waiting, gated.server_holds.since(&server));
            let is_in = self.audience.outbox.destinations().contains(&server)
                && self.audience.announced.acl().allows(&server);
            let is_pending = waiting.has_a_removal_on(&server) || waiting.acls().next().is_some();
            let is_held =
                is_in && (is_pending || since.is_some()) && gate.restricts_server(&server)?;
            let (gated, buffer) = (&mut self.base.evidence.gated, &mut self.base.buffer);
            match since {
                None if is_held => gated.server_holds.begin(server, buffer.committed_events_end()),
                Some(since) if !is_held && gated.has_resumed => {
                    gated.server_holds.end(&server);
                    let (room, held) = (buffer.cache.number, (since, buffer.events_end()));
                    if !is_in {
                        buffer.batch.set_room_field(room, &held_field(&server), &held);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
