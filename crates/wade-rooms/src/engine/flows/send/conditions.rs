//! What a request demands beyond the authorization rules. It is checked in the turn that signs the event.

use wade_graph::{Draft, Graph, Membership, Unauthorized};

use crate::{
    Result,
    engine::Engine,
    redactions::{may_redact, target_of},
};

#[derive(Clone, Copy)]
pub enum SendCondition {
    /// A kick and an unban make the same event, and neither must be mistaken for the other.
    TargetIs(&'static [Membership]),
    /// Other servers apply any redaction of ours to any of our users' events, so only we can stop one of
    /// our users from redacting another.
    MayRedact,
}

impl Engine {
    pub(crate) fn check_condition(
        &mut self,
        condition: Option<SendCondition>,
        draft: &Draft,
    ) -> Result<()> {
        let Some(condition) = condition else { return Ok(()) };
        // An old state must not refuse it either.
        self.outbox().ensure_may_sign(draft)?;
        let objection = match condition {
            SendCondition::TargetIs(allowed) => {
                let member =
                    self.auth_events_in(self.base.state(&self.present), draft.slot().as_slice())?;
                let current = member.iter().find_map(|event| event.membership());
                let current = current.unwrap_or(Membership::Leave);
                (!allowed.contains(&current))
                    .then(|| format!("The user's membership is `{}`", current.as_str()))
            }
            SendCondition::MayRedact => (!self.may_send_redaction(draft)?)
                .then(|| "You may redact only your own events".to_owned()),
        };
        objection.map_or(Ok(()), |why| Err(Unauthorized(why).into()))
    }

    fn may_send_redaction(&mut self, draft: &Draft) -> Result<bool> {
        let target = target_of(draft).map(|id| self.base.buffer.find(id)).transpose()?.flatten();
        let target = target.map(|index| self.base.buffer.event(index)).transpose()?;
        may_redact(
            &self.base.buffer,
            self.base.version,
            self.base.state(&self.present),
            &draft.sender,
            target,
        )
    }
}
