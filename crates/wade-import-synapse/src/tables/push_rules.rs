//! Push rules. Synapse keeps a row for each change to the defaults, and we keep the whole set.

use ruma::{
    OwnedUserId,
    push::{
        Action, NewConditionalPushRule, NewPatternedPushRule, NewPushRule, NewSimplePushRule,
        PushCondition, RuleKind, Ruleset,
    },
};
use serde_json::value::to_raw_value;
use wade_push::PushRulesContent;

use crate::{
    Error, Result,
    source::Json,
    steps::{Steps, leave},
};

/// A rule that is added goes before all others of its kind, so the least important come first.
const RULES: &str = "SELECT rule_id, conditions, actions FROM push_rules WHERE user_name = $1
    ORDER BY priority, id";
const SWITCHES: &str = "SELECT rule_id, enabled FROM push_rules_enable WHERE user_name = $1";

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let sql = "SELECT user_name FROM push_rules UNION SELECT user_name FROM push_rules_enable
               ORDER BY 1";
    steps.copy("sets of push rules", sql, |(user,): (OwnedUserId,), batch| {
        let (mut content, params) = (PushRulesContent::new(&user, None), [(&*user).into()]);
        let switches: Vec<(String, bool)> = steps.source.all(SWITCHES, &params)?;
        for (name, Json(conditions), Json(actions)) in
            steps.source.all::<(String, _, _)>(RULES, &params)?
        {
            if let Err(error) = add(&mut content.global, &name, conditions, actions) {
                let reason = "Wade lacks that default rule, or refuses that rule";
                leave(batch, "push rules", reason, &format!("{user} {name}"), &error.to_string());
            }
        }
        for (name, is_enabled) in &switches {
            // One that is not found has been noted above, or is a default that does nothing here.
            kind_and_id(name).map(|(kind, id)| content.global.set_enabled(kind, id, *is_enabled));
        }
        let event_type = PushRulesContent::TYPE.to_string();
        batch.import_account_data(&user, None, &event_type, &to_raw_value(&content)?);
        Ok(())
    })
}

/// Synapse names a rule `global/KIND/ID`.
fn kind_and_id(name: &str) -> Option<(RuleKind, &str)> {
    let (kind, id) = name.strip_prefix("global/")?.split_once('/')?;
    Some((kind.into(), id))
}

fn add(
    rules: &mut Ruleset,
    name: &str,
    conditions: Vec<PushCondition>,
    actions: Vec<Action>,
) -> Result<()> {
    let (kind, id) = kind_and_id(name).ok_or_else(|| Error::malformed("its name has no kind"))?;
    if id.starts_with('.') {
        return rules.set_actions(kind, id, actions).map_err(Error::malformed);
    }
    let rule = match (kind, &conditions[..]) {
        (RuleKind::Override, _) => {
            NewPushRule::Override(NewConditionalPushRule::new(id.into(), conditions, actions))
        }
        (RuleKind::Underride, _) => {
            NewPushRule::Underride(NewConditionalPushRule::new(id.into(), conditions, actions))
        }
        (RuleKind::Content, [PushCondition::EventMatch(body)]) => NewPushRule::Content(
            NewPatternedPushRule::new(id.into(), body.pattern.clone(), actions),
        ),
        (RuleKind::Room, _) => NewPushRule::Room(NewSimplePushRule::new(
            id.try_into().map_err(Error::malformed)?,
            actions,
        )),
        (RuleKind::Sender, _) => NewPushRule::Sender(NewSimplePushRule::new(
            id.try_into().map_err(Error::malformed)?,
            actions,
        )),
        _ => return Err(Error::malformed("its kind is unknown")),
    };
    rules.insert(rule, None, None).map_err(Error::malformed)
}
