//! The lists of servers with which the operator federates or does not, and the ban lists.

use anyhow::{Context, Result, bail, ensure};
use ruma::{OwnedRoomId, RoomId, ServerName};
use serde_json::json;
use wade_blocklist::Blocklist;
use wade_graph::ServerAcl;

use super::source::Source;

pub(super) fn read(source: &mut Source, us: Option<&ServerName>) -> Result<Blocklist> {
    let blocklist = Blocklist::default();
    let mut allowed = patterns(source, "federation.allowed_servers")?;
    let denied = patterns(source, "federation.denied_servers")?.unwrap_or_default();
    if allowed.is_none() && denied.is_empty() {
        return Ok(blocklist);
    }
    allowed.get_or_insert_with(|| vec!["*".into()]).extend(us.map(|us| us.host().to_owned()));
    let servers = ServerAcl::from_content(&json!({ "allow": allowed, "deny": denied }));
    ensure!(
        us.is_none_or(|us| servers.allows(us)),
        "wrong value for `federation.denied_servers`: it covers this server's own name"
    );
    blocklist.set_servers(servers);
    Ok(blocklist)
}

/// An alias will not do: whoever has its server could point it at another list.
pub(super) fn ban_lists(source: &mut Source) -> Result<Vec<OwnedRoomId>> {
    let lists: Vec<String> = source.take("moderation.ban_lists")?.unwrap_or_default();
    let parse = |list: &String| {
        let id =
            RoomId::parse(list.trim()).ok().filter(|id| !id.as_str().contains(char::is_whitespace));
        id.with_context(|| {
            format!("wrong value for `moderation.ban_lists`: `{list}` is not a room's ID; `wade rooms list` shows those")
        })
    };
    lists.iter().map(parse).collect()
}

/// Refuses what could never match, since the operator would take the server for denied.
fn patterns(source: &mut Source, name: &'static str) -> Result<Option<Vec<String>>> {
    let patterns: Option<Vec<String>> = source.take(name)?;
    let is_host = |pattern: &String| {
        let example = ServerName::parse(pattern.replace(['*', '?'], "0"));
        example.is_ok_and(|it| it.port().is_none() && !it.host().split('.').any(str::is_empty))
    };
    if let Some(odd) = patterns.iter().flatten().find(|pattern| !is_host(pattern)) {
        bail!(
            "wrong value for `{name}`: write `{odd}` like example.org or *.example.org, without a port"
        );
    }
    Ok(patterns)
}
