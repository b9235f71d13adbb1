//! Reading and editing push rules.

use ruma::{
    api::client::push::{
        delete_pushrule::v3 as delete, get_pushrule::v3 as get,
        get_pushrule_actions::v3 as get_actions, get_pushrule_enabled::v3 as get_enabled,
        get_pushrules_all::v3 as get_all, get_pushrules_global_scope::v3 as get_global,
        set_pushrule::v3 as set, set_pushrule_actions::v3 as set_actions,
        set_pushrule_enabled::v3 as set_enabled,
    },
    push::{
        AnyPushRule, AnyPushRuleRef, InsertPushRuleError, RemovePushRuleError, RuleKind, Ruleset,
    },
};
use wade_http::{MatrixError, Result};
use wade_push::PushRules;

use crate::session::Session;

pub(crate) async fn get_all(
    rules: PushRules,
    session: Session,
    _: get_all::Request,
) -> Result<get_all::Response> {
    Ok(get_all::Response::new(rules.get(&session.user_id).await?))
}

pub(crate) async fn get_global(
    rules: PushRules,
    session: Session,
    _: get_global::Request,
) -> Result<get_global::Response> {
    Ok(get_global::Response::new(rules.get(&session.user_id).await?))
}

pub(crate) async fn get(
    rules: PushRules,
    session: Session,
    get::Request { kind, rule_id, .. }: get::Request,
) -> Result<get::Response> {
    Ok(get::Response::new(find(&rules, &session, kind, &rule_id).await?.into()))
}

pub(crate) async fn get_actions(
    rules: PushRules,
    session: Session,
    get_actions::Request { kind, rule_id, .. }: get_actions::Request,
) -> Result<get_actions::Response> {
    Ok(get_actions::Response::new(find(&rules, &session, kind, &rule_id).await?.actions().into()))
}

pub(crate) async fn get_enabled(
    rules: PushRules,
    session: Session,
    get_enabled::Request { kind, rule_id, .. }: get_enabled::Request,
) -> Result<get_enabled::Response> {
    Ok(get_enabled::Response::new(find(&rules, &session, kind, &rule_id).await?.enabled()))
}

pub(crate) async fn set(
    rules: PushRules,
    session: Session,
    set::Request { rule, before, after, .. }: set::Request,
) -> Result<set::Response> {
    let (kind, id) = (rule.kind(), rule.rule_id().to_owned());
    if [&before, &after].into_iter().flatten().any(|other| *other == id) {
        return Err(MatrixError::invalid_param("A rule cannot be placed beside itself"));
    }
    let insert = |all: &mut Ruleset| {
        let is_enabled = all.get(kind.clone(), &id).is_none_or(AnyPushRuleRef::enabled);
        // ruma would count the old place of a rule that moves.
        if before.is_some() || after.is_some() {
            all.remove(kind.clone(), &id).ok();
        }
        all.insert(rule, after.as_deref(), before.as_deref()).map_err(|error| match error {
            InsertPushRuleError::UnknownRuleId => MatrixError::not_found(error),
            _ => MatrixError::invalid_param(error),
        })?;
        all.set_enabled(kind, &id, is_enabled).map_err(MatrixError::internal)
    };
    rules.edit(&session.user_id, insert).await?;
    Ok(set::Response::new())
}

pub(crate) async fn set_actions(
    rules: PushRules,
    session: Session,
    set_actions::Request { kind, rule_id, actions, .. }: set_actions::Request,
) -> Result<set_actions::Response> {
    let change =
        |all: &mut Ruleset| all.set_actions(kind, rule_id, actions).map_err(MatrixError::not_found);
    rules.edit(&session.user_id, change).await?;
    Ok(set_actions::Response::new())
}

pub(crate) async fn set_enabled(
    rules: PushRules,
    session: Session,
    set_enabled::Request { kind, rule_id, enabled, .. }: set_enabled::Request,
) -> Result<set_enabled::Response> {
    let change =
        |all: &mut Ruleset| all.set_enabled(kind, rule_id, enabled).map_err(MatrixError::not_found);
    rules.edit(&session.user_id, change).await?;
    Ok(set_enabled::Response::new())
}

pub(crate) async fn delete(
    rules: PushRules,
    session: Session,
    delete::Request { kind, rule_id, .. }: delete::Request,
) -> Result<delete::Response> {
    let remove = |all: &mut Ruleset| {
        all.remove(kind, rule_id).map_err(|error| match error {
            RemovePushRuleError::NotFound => MatrixError::not_found(error),
            _ => MatrixError::invalid_param(error),
        })
    };
    rules.edit(&session.user_id, remove).await?;
    Ok(delete::Response::new())
}

async fn find(
    rules: &PushRules,
    session: &Session,
    kind: RuleKind,
    rule_id: &str,
) -> Result<AnyPushRule> {
    let all = rules.get(&session.user_id).await?;
    let rule = all.get(kind, rule_id).ok_or_else(|| MatrixError::not_found("No such push rule"))?;
    Ok(rule.to_owned())
}
